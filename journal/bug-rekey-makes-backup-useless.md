# `encrypt-objects` made the latest backup useless

**Found by** the independent checks of operations and of recovery, and a later tester, all models.

**Symptom.** `encrypt-objects --rekey` exited with 0, and after a restore of the latest backup, unchanged objects got 500.
It took a backup by 0.3.0, a restore of the cluster's first backup, or a `rotate-data-key` while the command ran.

**Cause.** A missing backup record was read as "never backed up". But 0.3.0 wrote no record, and a backup lacks its own.
Also, the backup was checked once, while the command's write key followed the controller.

**Fix.** A missing record means "unknown": the command refuses unless the operator passes `--no-backup`. It commits a
rewritten chunk only if that has the key that was checked, and otherwise stops. Writing a record during a restore would
not have covered the clusters that were already upgraded or restored.

**Cost.** A cluster without any backup needs `--no-backup`.

**Tests.** The cases `operations/rekey_ignores_old_release_backup`, `recovery/restore_forgets_the_backup` and
`recovery/rotation_during_rekey`.
