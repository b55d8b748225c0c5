// Run by test_javascript_sdk.py, which provides the endpoint, the credentials and the bucket.
import assert from "node:assert/strict";
import { Readable } from "node:stream";
import test from "node:test";

import { GetObjectCommand, PutObjectCommand, S3 } from "@aws-sdk/client-s3";
import { Upload } from "@aws-sdk/lib-storage";
import { createPresignedPost } from "@aws-sdk/s3-presigned-post";
import { getSignedUrl } from "@aws-sdk/s3-request-presigner";

const { S3_ENDPOINT: endpoint, S3_BUCKET: Bucket } = process.env;
assert.ok(endpoint, "S3_ENDPOINT is not set");
const client = new S3({ endpoint, forcePathStyle: true });
const photo = Buffer.alloc(200 << 10, "photo");

async function checkObject(Key, expected) {
  const response = await client.getObject({ Bucket, Key });
  assert.ok(expected.equals(await response.Body.transformToByteArray()));
  return response;
}

for (const ChecksumAlgorithm of ["CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"]) {
  test(`${ChecksumAlgorithm} in a header and in a trailer`, async () => {
    for (const Body of [photo, Readable.from([photo])]) {
      const ContentLength = photo.length;
      await client.putObject({ Bucket, Key: "photo", Body, ContentLength, ChecksumAlgorithm });
      assert.ok((await checkObject("photo", photo))[`Checksum${ChecksumAlgorithm}`]);
    }
  });
}

test("multipart upload, copy and deletion", async () => {
  const video = Buffer.alloc(11 << 20, "0123456");
  await new Upload({ client, params: { Bucket, Key: "video/a", Body: Readable.from([video]) } }).done();
  await client.copyObject({ Bucket, Key: "video/b <&>", CopySource: `${Bucket}/video/a` });
  await checkObject("video/a", video);
  await checkObject("video/b <&>", video);
  const listVideos = () => client.listObjectsV2({ Bucket, Prefix: "video/" });
  const Objects = (await listVideos()).Contents.map(({ Key }) => ({ Key }));
  assert.equal((await client.deleteObjects({ Bucket, Delete: { Objects } })).Deleted.length, 2);
  assert.equal((await listVideos()).KeyCount, 0);
});

test("presigned URLs carry metadata and tags in their query", async () => {
  const target = { Bucket, Key: "presigned" };
  const put = new PutObjectCommand({ ...target, Metadata: { album: "a b" }, Tagging: "a=b" });
  const response = await fetch(await getSignedUrl(client, put), { method: "PUT", body: photo });
  assert.equal(response.status, 200);
  const stored = await checkObject(target.Key, photo);
  assert.deepEqual([stored.Metadata, stored.TagCount], [{ album: "a b" }, 1]);
  const download = await fetch(await getSignedUrl(client, new GetObjectCommand(target)));
  assert.ok(photo.equals(Buffer.from(await download.arrayBuffer())));
});

test("presigned form", async () => {
  const { url, fields } = await createPresignedPost(client, { Bucket, Key: "form" });
  const body = new FormData();
  Object.entries(fields).forEach(([name, value]) => body.append(name, value));
  body.append("file", new Blob([photo]));
  assert.equal((await fetch(url, { method: "POST", body })).status, 204);
  await checkObject("form", photo);
});
