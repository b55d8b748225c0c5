# One request pipeline, without `s3s`

## The problem

Five places decided what a request was: the form check, the list of subresources, the bypass for
transfers, the router of `s3s`, and authorization, which matched operation names as strings. The gateway
and `s3s` also parsed the same headers differently. Trials with real clients found what followed:

- `s3s` dropped CDATA and stray text, so `<Filter>tmp/</Filter>` and a CDATA prefix expired a whole bucket.
- It parsed stored headers that a PUT treated as bytes. One metadata value aborted the process.
- It dropped the tags of CreateBucket, which its model did not have.
- Responses were patched as text, for control characters, quotes and the request ID.

## Options

| Option | Result |
|---|---|
| Patch around `s3s`: rewrite the XML first, and hide stored headers from it | Landed first, to stop the loss. It needed a hand-made list of the elements that hold no text, and a third parser. It was removed with `s3s` |
| `quick-xml` with `serde` | Not built. Every struct would have to allow `xmlns`, and its handling of whitespace and `xsi:nil` is a second layer whose omissions one has to know |
| `roxmltree` | Not built. It is strict XML 1.0, so it would refuse the control characters that keys can have, and it does not write |
| `quick-xml` events into a small tree, from which each element must be taken | Chosen. What is left over is an error, so forgetting an element refuses a request instead of widening it |

`s3-protocol` routes a request to one `Operation`. The required grant, the policy action, the body kind, the
admission class and the coverage by SigV2 are exhaustive matches on it. A test walks botocore's model, and
checks that each of its operations runs as itself or not at all, and that each header of a served one is honored or refused.

## Decisions

- **SigV2 presigned listings are refused altogether.** Refusing only URLs that have a prefix fixes nothing:
  the holder removes the prefix, and the signature still matches.
- **An unsigned request ID is scoped by the signature.** Ignoring it would have ended deduplication for phones
  that retry one URL. Scoping by operation would have let one holder block another's upload.
- **A retry after a stale bucket ID authorizes again.** With policies, the old bucket's cached `Allow` would
  otherwise open the new bucket of the same name.
- **The default public access block is not stored.** A bucket says "never configured", and the gateway's
  `--allow-public-acls` decides. Old rows need no rewrite, and programs that use the flag keep working.
- **Policies are stored as text** and parsed once per cached bucket. A parsed form in the row would let a later,
  stricter parser make the controller's state undecodable.
- **Principals can name a key by its name.** A `Deny` by access key ID would end silently at a rotation.
- **The early `200` of a copy waits for the request's deadline**, so a refusal is still a real 503.
- **A wrong SSE-C key gets 400**, as ceph/s3-tests expects.

## What went wrong

- `HeaderMap::extend` with pairs appends instead of replacing, so `response-content-type` added a second header.
  The existing tests caught it.
- Installing `awscrt` beside botocore switches botocore to another signer, which broke a test that mocks its clock.
  Such clients have a directory of their own.
- The first test of the CRT's shared invocation ID passed on the old release. awscrt 0.38.3 replaces the header in each
  step, and 0.36.4 copies it, so the test pins the older one.
- "May this caller learn that a key is absent" was first answered by authorizing HeadBucket, which any grant on the bucket permits.
  A key that was limited to one prefix could then probe the others.
- Fuzzing found two defects within seconds, which the seeded tests had missed. A key with NUL was listed as `&#x0;`,
  which the reader refused. And the decoder read 64 bytes after `chunk-signature=` even if chunks were unsigned, so a
  shorter signature made the framing depend on how the bytes arrived.

After those fixes, two minutes for each target found nothing: 3.0 million heads, 2.2 million chunked bodies, 0.36 million
forms, 3.1 million XML documents and 3.4 million policies.

## Cost

In one profile of the lifecycle load with 8 KiB objects at 4,000 cycles/s over HTTPS, `s3-protocol`, the pipeline and the handlers
had 4.6% of the gateways' samples, the `http` crate's types 2.7% and SHA-256 0.6%, without their allocations. No function was above 0.6%. The
pipeline was not timed against its predecessor alone, because the same commit turned the new admission control on.

## ceph/s3-tests

Over HTTPS, with four workers, of 589:

| | 0.2.0 | This pipeline |
|---|--:|--:|
| Default | 263 | 333 |
| `--allow-public-acls` | 313 | 403 |

One case is lost on purpose. `bucket_list_prefix_unreadable` expects version 1 to leave `Prefix` unencoded, because
botocore does not decode it, but the Java SDK does and then pages with the wrong prefix. The first run had lost another, by parsing a
completion's body before its upload ID.
