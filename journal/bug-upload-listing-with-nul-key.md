# Upload listing with nul key

**Found by** the independent check of history, a model.

**Symptom.** A key with U+0000 breaks ListMultipartUploads, and stops the bucket's lifecycle rules.

**Fix** (fixed). Upload listings are in key order with U+0000.

**Test.** `tests/cases/history/upload_listing_with_nul_key.py`, `tests/s3/test_upload_listings.py`.
