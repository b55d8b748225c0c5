# Behind a proxy, an aborted copy looked complete

**Found by** a tester of clients, a model, in the fix of `bug-mc-move-loses-object.md`.

**How it showed.** With nginx and `chunked_transfer_encoding off`, or a default nginx in front of another proxy, a copy that failed after its
early 200 reached PyArrow as a complete response of whitespace. `move` then deleted the only copy. Refusing the early 200 over HTTP/1.0
also made PyArrow's copies of over 3 s time out there.

**Cause.** Only the HTTP framing showed the failure, and a proxy can replace that.

**Fix.** The early 200 carries the start tag of the result, so a cut response is an unclosed document. The tester gave such a response to eight
clients through a mock, and each kept the source. The exception for HTTP/1.0 is gone. Sending an `Error` before the abort was tried with the
mock too, and made `mc mv` lose the object.

**Cost.** None.

**Tests.** `tests/cases/clients/aborted_copy_looks_complete.py`, and `only_a_late_failure_follows_a_200`, which now expects the start tag.
