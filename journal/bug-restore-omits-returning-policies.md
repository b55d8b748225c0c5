# `restore` omitted access that returns

**Found by** a later tester, a model.

**Symptom.** A policy let anonymous clients of one network read a bucket, and was deleted after the backup. `restore` printed
"No bucket will be public", and those clients could read again.

**Cause.** It listed only the policies that are public by AWS's definition.

**Fix.** It also prints every bucket policy of the backup, since any of them may grant access that was revoked since.

**Cost.** Longer output.

**Test.** The case `known/restore_omits_returning_access`.
