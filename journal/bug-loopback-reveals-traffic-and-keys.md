# On loopback, internal traffic was plaintext and the status page showed keys

**Found by** the comparison of the documents, which listed both as contradictions of `SECURITY.md`.

**How it showed.** With default settings, a relay between two loopback addresses read the messages. `/status.json` on loopback gave any local
user a dead letter's key without a password.

**Cause.** Both took loopback as trusted. But any local user can read the page, or listen on the port of a node that is down.

**Fix.** `internal_tls = auto` requires TLS on every address. Without a password, the page hides keys and the errors of targets.

**Cost.** A local cluster spends CPU on TLS, as other clusters and the published measurements always did.

**Tests.** `traffic_is_plaintext_only_if_both_ends_permit_it` in `crates/tls/tests/internal.rs`, which expected plaintext on loopback before, and
`test_status_page_without_a_password_hides_the_key_of_a_dead_letter`.
