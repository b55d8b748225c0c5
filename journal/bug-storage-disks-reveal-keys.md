# Storage disks reveal object keys (open)

**Found by** the comparison of the documents. `SECURITY.md` counts learning a key's name without a credential as a vulnerability, and
`docs/security.md` says that record heads are plaintext.

**How it shows.** The key of a new object is in each `.group` file that holds one of its fragments.

**Cause.** A record names its object, so that a storage node can ask the right shard whether it is referenced, and a recovery can list lost writes.

**Not attempted.** A fix is possible: encrypt the heads under a key from the cluster secret. It needs a new record format, and a rewrite of
every stored record to cover existing names. Until then, only an encrypted file system hides them.

**Test,** expected to fail: `tests/operations/test_names_on_storage_disks.py`.
