# Bug: event continuity

Found by the independent check of connectors and sites, a model.

**Symptom.** Watchers got early or false gaps, or went silent. A re-created bucket reordered events. Dead letters waited 67 s.

**Cause.** One lease served all watchers, cursors stopped at requests, subscriptions were independent, and retries were serial.

**Fix.** Leases are combined, cursors pass every entry, a watch fails once its bucket is deleted, a subscription follows its predecessors, and 16 keys are retried at once.

**Cost.** A new row. The limit of 64 failing retries per second and gateway remains.

**Test.** tests/feed/test_event_continuity.py
