# Anonymous request heads exceeded the memory budget

**Found by** the independent check of access, a model.

**Symptom.** 600 connections without a credential each sent the head of a form with 16,000 query parameters. A gateway with a budget
of 128 MiB held 618 MiB for as long as they stayed.

**Cause.** A parsed query had no limit on its parameters, and took about 1 MiB against a connection's allowance of 44 KiB.
Even one long parameter can be held three times: as sent, decoded, and as the header that it stands for.

**Fix.** A query has at most 128 parameters. A head of over 8 KiB reserves three times its length from the documents' pool before it
waits for admission or for its client, within [its access key's share](bug-slow-documents-block-others.md). The same heads now leave 26 MiB resident.

**Cost.** A longer query gets `400 InvalidURI`. Long heads get `SlowDown` while their key's share is used up.

**Tests.** `test_anonymous_heads_with_long_queries` and `test_query_has_a_limit_of_parameters` in `tests/gateway/test_held_memory.py`.
