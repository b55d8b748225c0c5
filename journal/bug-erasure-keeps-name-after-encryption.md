# An erasure left the name of an object that was encrypted after a slow download

**Found by** a tester, a model, in the fix of `bug-slow-downloads-block-unsealed-objects.md`. It was never released.

**How it showed.** An object of 0.2.0 was downloaded from a busy gateway, encrypted and erased. The receipt said `erased`, and its key stayed on every index node.

**Cause.** The download left a blob row beside the unsealed inline chunk. To save a lookup, only the release of an unsealed chunk looked for that row.

**Fix.** The release of every inline chunk does.

**Cost.** One more lookup for each overwrite or deletion of an object of one chunk; not measured.

**Test.** `protected_inline_chunk_leaves_no_row_after_its_encryption_and_deletion` in `crates/index/tests/shard/cleanup.rs`. The tester's script
depends on the gateway being short of memory, which it was not in every environment.

**Retest.** Another model ran nine sequences on the released fixtures of formats 1 and 2, with 150 paused downloads or with copies on a busy gateway.
They mixed `encrypt-objects`, `--rekey`, versioning, self-copies, overwrites and deletions. No erasure left the name in a node's files, and
`fsck --strict --read-data` passed. Downloads were cut only by an erasure or a reclamation after their object's deletion, as documented.
