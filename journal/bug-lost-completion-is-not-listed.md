# `list-lost-writes` omitted lost completions

**Found by** the independent check of the known bugs, a model.

**Symptom.** A restore lost the acknowledged completion of a multipart upload, and the list was empty.

**Cause.** The command read only the disks' records, and a completion writes none.

**Fix.** An upload that lost its completion is open again, so the command also lists the open uploads of the selected shards.
It also lists the records whose bucket the catalog lacks.

[Empty PUTs](bug-lost-empty-put-is-not-listed.md) needed a record of their own.

**Cost.** One listing of uploads per bucket. The list includes uploads that were never completed.

**Test.** The case `known/lost_completion_is_not_listed`.
