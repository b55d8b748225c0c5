"""Records what `groupstore check` does not send, in the history format that it checks.

That is large and multipart objects, copies, conditional writes, and writes to a bucket that is
concurrently deleted and created. Only an empty one may be deleted, so its keys stay linearizable.
"""

import contextlib
import hashlib
import random
import threading
import time
import uuid
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from botocore.exceptions import BotoCoreError, ClientError, FlexibleChecksumError

from local_cluster import wait_until
from s3_clients import create_client

MIN_PART_SIZE = 5 << 20
# Replicated, erasure-coded, and two chunks.
SIZES = [3000, 200 << 10, 5 << 20]
ABSENCE_CODES = {"NoSuchKey", "NoSuchBucket"}
RETRYABLE_CODES = {"SlowDown", "NoAnswer"}
OUTCOMES = {
    None: "Acknowledged",
    "PreconditionFailed": "ConditionFailed",
    "NoSuchKey": "ConditionFailed",
    "NoAnswer": "NoAnswer",
}


def generate_body(seed, size):
    """Every chunk and fragment depends on `seed`."""
    return (random.Random(seed).randbytes(4099) * (size // 4099 + 1))[:size]


def create_state(etag, size):
    return {"Present": {"digest": int(etag.strip('"')[:16], 16), "size": size}}


def read_clock_us():
    return time.monotonic_ns() // 1000


class RequestSender:
    """Sends each request once, through either gateway, with a chosen request ID."""

    def __init__(self, cluster):
        options = {"retries": {"total_max_attempts": 1}, "read_timeout": 5}
        self.clients = [create_client(cluster, index, **options) for index in (0, 1)]
        self.current_request = threading.local()
        for client in self.clients:
            client.meta.events.register("before-sign.s3", self.add_request_id)
        self.success_counts = Counter()

    def add_request_id(self, request, **_):
        request.headers["Idempotency-Key"] = self.current_request.id

    def send_request(self, operation, request_id=None, expected_codes=(), **arguments):
        """Returns the response or `None`, the error code or `None`, and the interval."""
        self.current_request.id = request_id or str(uuid.uuid4())
        start_us, code = read_clock_us(), None
        try:
            response = getattr(random.choice(self.clients), operation)(**arguments)
            if "Body" in response:
                response["Body"] = response["Body"].read()
        except ClientError as error:
            code = error.response["Error"]["Code"]
            if code not in {*RETRYABLE_CODES, *expected_codes}:
                raise
        except FlexibleChecksumError:
            raise
        except BotoCoreError:
            code = "NoAnswer"
        interval = {"start_us": start_us, "end_us": read_clock_us()}
        self.success_counts[operation] += code is None
        return None if code else response, code, interval


class OperationRecorder(RequestSender):
    def __init__(self, cluster):
        super().__init__(cluster)
        self.bucket, self.recreated_bucket = f"mixed-{uuid.uuid4()}", f"recreated-{uuid.uuid4()}"
        self.histories = defaultdict(lambda: {"writes": [], "reads": []})
        self.history_lock = threading.Lock()
        self.body_parameters = {}
        wait_until(lambda: self.send_request("create_bucket", Bucket=self.bucket)[0])

    def append_event(self, bucket, key, kind, event):
        with self.history_lock:
            self.histories[f"{bucket}/{key}"][kind].append(event)

    def read_key(self, bucket, key, method="Get"):
        """Returns the key's state and ETag. The state is `None` if the GET failed."""
        response, code, interval = self.send_request(
            "get_object", expected_codes=ABSENCE_CODES, Bucket=bucket, Key=key
        )
        state, etag = "Absent" if code in ABSENCE_CODES else None, None
        if response:
            etag = response["ETag"]
            is_intact = response["Body"] == generate_body(*self.body_parameters[etag[1:33]])
            assert is_intact, f"key={key} does not have the body of etag={etag}"
            state = create_state(etag, len(response["Body"]))
        observation = {"State": state} if state else "Failed"
        read = {"method": method, "interval": interval, "observation": observation}
        self.append_event(bucket, key, "reads", read)
        return state, etag

    def write_key(self, operation, bucket, key, new_state, condition=None, **arguments):
        """Returns whether the write was acknowledged, and a function that resends it."""
        write = {"new_state": new_state, "condition": condition, "attempts": []}
        self.append_event(bucket, key, "writes", write)
        expected_codes = {"NoSuchBucket"} if bucket == self.recreated_bucket else set()
        if condition or operation == "copy_object":
            expected_codes |= {"PreconditionFailed", "NoSuchKey"}
        request_id = str(uuid.uuid4())

        def send_attempt():
            _, code, interval = self.send_request(
                operation, request_id, expected_codes, Bucket=bucket, Key=key, **arguments
            )
            write["attempts"].append({"interval": interval, "outcome": OUTCOMES.get(code, "Error")})
            self.read_key(bucket, key)
            return code is None

        return send_attempt(), send_attempt

    def create_version(self, size, is_multipart=False):
        """Returns a new state and the parts of its body."""
        seed = uuid.uuid4().int
        body = generate_body(seed, size)
        parts = [body[:MIN_PART_SIZE], body[MIN_PART_SIZE:]] if is_multipart else [body]
        digests = b"".join(hashlib.md5(part).digest() for part in parts)
        etag = hashlib.md5(digests).hexdigest() if is_multipart else digests.hex()
        self.body_parameters[etag] = seed, size
        return create_state(etag, size), parts

    def put_object(self, bucket, key, size, **arguments):
        state, (body,) = self.create_version(size)
        return self.write_key("put_object", bucket, key, state, Body=body, **arguments)[1]

    def put_large_object(self, key):
        return self.put_object(self.bucket, key, SIZES[-1])

    def put_conditionally(self, key):
        state, etag = self.read_key(self.bucket, key)
        arguments = {"IfMatch": etag} if etag else {"IfNoneMatch": "*"}
        return state and self.put_object(self.bucket, key, SIZES[0], condition=state, **arguments)

    def delete_object(self, key):
        return self.write_key("delete_object", self.bucket, key, "Absent")[1]

    def move_object(self, key):
        source_key, (state, (body,)) = uuid.uuid4().hex, self.create_version(random.choice(SIZES))
        if not self.write_key("put_object", self.bucket, source_key, state, Body=body)[0]:
            return None
        source = f"{self.bucket}/{source_key}"
        _, resend = self.write_key("copy_object", self.bucket, key, state, CopySource=source)
        self.delete_object(source_key)
        return resend

    def upload_parts(self, key):
        state, bodies = self.create_version(MIN_PART_SIZE + 3000, is_multipart=True)
        send_request = partial(self.send_request, Bucket=self.bucket, Key=key)
        if not (upload := send_request("create_multipart_upload")[0]):
            return None
        upload_id, parts = upload["UploadId"], []
        for number, body in enumerate(bodies, 1):
            part = send_request("upload_part", UploadId=upload_id, PartNumber=number, Body=body)[0]
            if not part:
                return None
            parts.append({"PartNumber": number, "ETag": part["ETag"]})
        arguments = {"UploadId": upload_id, "MultipartUpload": {"Parts": parts}}
        return self.write_key("complete_multipart_upload", self.bucket, key, state, **arguments)[1]

    def use_recreated_bucket(self, key):
        resend = self.put_object(self.recreated_bucket, key, SIZES[0])
        self.write_key("delete_object", self.recreated_bucket, key, "Absent")
        return resend

    def recreate_bucket(self, _key):
        codes = "BucketNotEmpty", "NoSuchBucket"
        self.send_request("delete_bucket", expected_codes=codes, Bucket=self.recreated_bucket)
        self.send_request("create_bucket", Bucket=self.recreated_bucket)

    @contextlib.contextmanager
    def run_clients(self):
        """Each client repeats one kind of write on two shared keys, and resends earlier ones."""
        is_stopped = threading.Event()

        def repeat_write(write, delay_seconds):
            resend_previous = None
            while not is_stopped.wait(random.uniform(0, 2 * delay_seconds)):
                resend = write(random.choice("ab"))
                if resend_previous and random.random() < 0.5:
                    resend_previous()
                resend_previous = resend

        large_writes = [self.put_large_object, self.move_object, self.upload_parts]
        small_writes = [self.put_conditionally, self.use_recreated_bucket, self.recreate_bucket] * 2
        clients = [(write, 0.2) for write in [*large_writes, self.delete_object]]
        clients += [(write, 0.05) for write in small_writes]
        with ThreadPoolExecutor(len(clients)) as pool:
            futures = [pool.submit(repeat_write, *client) for client in clients]
            try:
                yield
            finally:
                is_stopped.set()
                for future in futures:
                    future.result()

    def sweep_keys(self):
        """Reads every key, and returns the whole history."""
        for path in list(self.histories):
            wait_until(lambda path=path: self.read_key(*path.split("/"), method="Sweep")[0])
        return {"keys": self.histories}
