"""A completion or a copy must accept a correct checksum, and refuse a wrong checksum or size."""

from api_support import BUCKET, create_cluster, describe_response, get_error_code
from case import run_case

BODY, BODY_CRC64NVME = b"123456789", "rosUhgp5mIg="


def check_behaviour(directory, is_control):
    with create_cluster(directory) as cluster:
        client = cluster.create_client()
        client.create_bucket(Bucket=BUCKET)

        def prepare_completion(**options):
            upload = {"Bucket": BUCKET, "Key": "video"}
            upload["UploadId"] = client.create_multipart_upload(**upload, **options)["UploadId"]
            etag = client.upload_part(
                **upload, PartNumber=1, Body=BODY, ChecksumCRC64NVME=BODY_CRC64NVME
            )["ETag"]
            upload["MultipartUpload"] = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
            return lambda **options: (
                get_error_code(client.complete_multipart_upload, **upload, **options) or "200"
            )

        algorithm = {"ChecksumAlgorithm": "CRC64NVME"}
        correct_result = prepare_completion(**algorithm if is_control else {})(
            ChecksumCRC64NVME=BODY_CRC64NVME
        )
        complete_upload = prepare_completion(**algorithm)
        if not is_control:
            complete_upload()
        wrong_results = [
            complete_upload(MpuObjectSize=99),
            complete_upload(ChecksumCRC64NVME="AAAAAAAAAAA="),
        ]
        body, headers = (
            (BODY, {}) if is_control else (None, {"x-amz-copy-source": f"{BUCKET}/video"})
        )
        copy_result = describe_response(
            cluster.send_request(
                "PUT", f"/{BUCKET}/copy", body, headers | {"x-amz-checksum-crc32": "AAAAAA=="}
            )
        )
        is_correct = correct_result == "200" and "200" not in wrong_results
        return (
            is_correct,
            f"correct CRC64NVME: {correct_result}; completions with a wrong size and "
            f"checksum: {wrong_results}; copy with a wrong CRC32 (not asserted): "
            f"{copy_result}",
        )


run_case(check_behaviour)
