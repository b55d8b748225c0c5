# The certificate reload accepted a damaged intermediate

**Found by** the independent check of the operator's tools, a model.

**Symptom.** One line was removed from the intermediate in a running gateway's chain file. The gateway loaded it, and OpenSSL's handshakes failed
while `status` was healthy.

**Cause.** Only the leaf was parsed.

**Fix.** The loader parses every certificate of the chain, for the S3 port and the status port. A reload of a malformed one keeps the previous chain
and logs a warning, and a start fails. Only errors of encoding count, so an old root at the end of a chain is still accepted. Signatures are not
verified, so a changed character can still pass.

**Cost.** None.

**Tests.** The case `operations/reload_accepts_damaged_chain`.
