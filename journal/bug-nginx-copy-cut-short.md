# Behind default nginx, a copy whose gateway died arrived as a complete 200

**Found by** the independent check of clients, a model.

**Symptom.** A gateway was killed during PyArrow's `move` of 400 MiB. PyArrow received a complete 200 with only the XML
declaration, and deleted the source.

**Cause.** nginx speaks HTTP/1.0 to its upstream by default. There a body of unknown length ends when the connection
closes, so a crash looked like the end.

**Fix.** The first fix sent no early 200 over HTTP/1.0. It made long copies time out, and missed other proxies. Now the
early 200 includes the result's start tag, so a cut response is malformed XML: see `bug-aborted-copy-looks-complete.md`.

**Cost.** None.

**Tests.** `tests/cases/clients/nginx_copy_cut_short.py`.
