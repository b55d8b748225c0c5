# What to take from `s3s`, and what to add around it

This describes 0.1.0 and 0.2.0. [The request pipeline](request-pipeline.md) has since replaced `s3s`, and streams forms.

`s3s` 0.14.1 parses, authenticates and serializes S3. Reading its request path and running
ceph/s3-tests showed these gaps. They were first closed around the library. Since object transfers
[bypass it](gateway-cpu.md), `signing/` verifies every signature, and `s3s` only routes the other
operations and handles their XML.

| Gap | Consequence | Where it is closed |
|---|---|---|
| Unsigned `x-amz-` headers are accepted | A presigned PUT plus `x-amz-copy-source` copies any object that the signer can read | `signing/` |
| SigV2 headers have no date check | A captured request is valid forever | `signing/` |
| `X-Amz-Expires` has no limit | Found by ceph/s3-tests | `signing/` |
| `x-amz-` query parameters are ignored | Presigned uploads lose metadata and tags | `signing/` |
| Oversized, truncated or mismatched XML gets a 500 | Clients retry it | `xml_body.rs` |
| SigV2 omits a repeated parameter from the signature | A presigned GET plus `&tagging&tagging` reads the tags | `signing/` |
| botocore's SigV2 signs `/BUCKET/` but sends `/BUCKET` | Bucket operations fail. Always adding the slash would break the clients that sign what they send, so it is tried after a mismatch | `signing/` |
| The checksum of DeleteObjects is not verified | A corrupt body deletes other keys | `xml_body.rs` |
| Control characters are written raw into XML; HEAD never answers 206 | Unparsable listings | `response.rs` |

An independent check then found three more defects:

- **An unknown subresource ran as the plain operation.** `PUT ?annotation` replaced the object, and
  `DELETE ?annotation` deleted it. A list of unsupported operations would fail again with the next SDK, so
  `subresources.rs` lists what a mutation may have. Reads still ignore unknown parameters, for cache busters.
- SigV2 signs decoded values, so `partNumber=1%26uploadId%3DID` had the signature of a part and ran as PutObject.
- A name that `SignedHeaders` repeats thousands of times made the canonical request over 100 MB.

ceph/s3-tests caught one regression of the bypass that the project's tests did not: a GET of one part
reported the part's checksum type instead of the object's. The same tests now pass as before it.

## Browser forms

`s3s` buffers up to 5 GiB before the access check, also for anonymous forms. It refuses a SigV4
form 15 minutes after signing, whatever its policy says, and does not expand `${filename}`. Lowering
its size limit fixes only the first, so forms use `multer` and the policy parser of `s3s`.

Streaming the file was not built: the PUT pipeline needs the size first. The file is buffered after
authorization. Files first had a fixed 512 MiB outside `--memory-budget`, and XML had no total limit.
They now share a pool inside the budget. It is not the upload pool: a form holds its file while the
pipeline reserves chunks, so forms could fill that pool and then wait for one another. The price is
a limit of 96 MiB per file at the default budget, down from 128 MiB.

`multer` reads for as long as its source is ready, so the source gives it a block only when a step of the
parser cannot finish without one.

## Public ACLs

The first run of ceph/s3-tests passed 242 of 589, and most failures were features that are refused
on purpose. But most of the suite's CORS and presigned URL tests first make their bucket public, so
they checked nothing. Three options:

1. Accept and ignore ACLs. More tests pass, but a client is told that an object is public when it is not.
2. Refuse them. CORS stays without an independent test.
3. Enforce canned ACLs, at one byte per row.

The third is built, behind `--allow-public-acls`, because otherwise any key that can write could
publish objects. At that commit, 262 tests passed without the flag and 305 with it. The tests that
it unblocked found the missing limit on `X-Amz-Expires`.

## Cost on the PUT path, before the bypass

With 4 KiB PUTs at 15,000/s on 8 cores, `perf` attributes 4% of the gateway's samples to the S3,
operations and catalog modules, and 7% to `s3s`, without their allocations. CPU per PUT in three
alternating runs, which include the other changes made since `baseline`:

| | Gateway | Index |
|---|---|---|
| `baseline` | 208, 215, 211 us | 152, 166, 165 us |
| All S3 operations | 215, 208, 205 us | 139, 145, 138 us |
