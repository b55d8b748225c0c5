# Nginx copy cut short

**Found by** the independent check of clients, a model.

**Symptom.** Behind default nginx, a copy whose gateway dies arrives as a complete 200, and PyArrow deletes the source.

**Fix** (fixed). Copies and undeletes send no early 200 over HTTP/1.0 (default nginx). The proxy's and client's timeouts
must cover the copy.

**Test.** `tests/cases/clients/nginx_copy_cut_short.py`.
