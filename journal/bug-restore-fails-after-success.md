# `restore` exited with 1 after it had succeeded

**Found by** a tester, a model, as a lead.

**Symptom.** With a secret file that could not be rewritten, the restore was complete, but exited with 1 and omitted the
`list-lost-writes` command. The documents say to repeat a failed restore on empty directories.

**Cause.** Its last step marks the secret as used, and that step's error was returned as the command's.

**Fix.** The command prints that error as a warning, and continues. The copies of the secret on the nodes are never marked either.

**Cost.** None.

**Test.** `test_restore_succeeds_although_it_cannot_rewrite_the_secret_file`.
