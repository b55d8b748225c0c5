# Bug: slow link collapse

Found by the independent check of connectors, a model.

**Symptom.** On a 32 Mbit/s link the first copy made almost no progress.

**Cause.** Each gateway ran 256 uploads, which all timed out.

**Fix.** A window shrinks with slow uploads and grows with fast ones.

**Cost.** It starts at 16 uploads.

**Test.** crates/feed/src/transfer_window.rs
