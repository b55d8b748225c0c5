# Conditions that could match nothing were accepted

**Found by** the independent check of access control, and that of the S3 API, a model.

**Symptom.** A `Deny` with `StringEquals` on `aws:SecureTransport` `"False"`, on a CIDR block or on a storage class in lower case got 204, and denied
nothing. An `Allow` with `{"IpAdress": {}}` got 204, and permitted everyone.

**Cause.** Validation checked that a key can have a value, and not which values. An operator was checked once for each of its keys, so never if it
had none.

**Fix.** A new policy gets `400 MalformedPolicy` for a value that its key never has, with any operator, and for an operator without keys. Stored
policies still parse, so their other statements stay in force. In a stored one, an operator without keys holds in a `Deny` and in no `Allow`.
Conditions that only contradict each other are not detected.

**Cost.** A stored `Allow` with an empty operator stops permitting requests. A stored policy with such a value must be corrected when it is next
written.

**Tests.** The last two tests of `crates/s3-protocol/tests/protocol/policies.rs`, and the cases `access/unmatchable_deny_accepted` and
`api/unknown_condition_allows_everyone`.
