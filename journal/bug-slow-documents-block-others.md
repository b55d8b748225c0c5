# Slow documents and forms blocked every other client

**Found by** the independent check of access, a model.

**Symptom.** A read-only key that sent 508 documents slowly made every other key's XML requests fail. Anonymous forms that sent a byte
every 10 s kept every connection slot.

**Cause.** The documents' pool had no share per access key. A form's fields precede its authentication, but were protected as a running
transfer, whose timeout each byte restarts.

**Fix.** An access key takes more of the pool only while it holds less than a multiple of what is still free
(`object-store/src/transfer/key_memory.rs`). A form's fields have the timeouts of a head: progress does not restart them, and at the
connection limit a new client takes the slot after 350 ms.

**Cost.** One key can fill only four fifths of the memory for documents, and is then refused without a wait. A form's fields must arrive within `stall_timeout`.

**Tests.** `test_slow_documents_leave_memory_for_another_key` and `test_slow_form_fields_give_up_their_connection_slots` in
`tests/gateway/test_held_memory.py`.
