# Rack labels that all nodes got at once were not noticed

**Found by** a tester of the operator's tools, a model, in the fix of `bug-changed-failure-domain.md`.

**How it showed.** `status` said that two racks may fail. Without them, 41 to 65 of 100 GETs failed.

**Cause.** A node asked for a check only if the map already had another disk in its new domain, and nodes that start together see none.

**Fix.** Each directory stores the domain for which its chunks were placed, and any difference from its node's label starts the check. This
also covers a disk that was absent at the start that changed the label.

**Cost.** Any change of a label scans the index once, also if it joins no domains.

**Test.** `tests/cases/storage/rack_labels_added_together.py`.
