"""Usage: ENDPOINT BUCKET. For each line of input, a forked worker deletes or writes `lock`."""

import os
import sys

from pyarrow.fs import S3FileSystem

endpoint, bucket = sys.argv[1:]
path = f"{bucket}/lock"


def connect():
    return S3FileSystem(
        endpoint_override=endpoint,
        region=os.environ["AWS_REGION"],
        access_key=os.environ["AWS_ACCESS_KEY_ID"],
        secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
        background_writes=False,
        allow_delayed_open=True,
    )


# Seeds the generator of invocation IDs, whose state every worker inherits.
connect().get_file_info(path)
for command in sys.stdin:
    if os.fork() == 0:
        result = "0"
        try:
            if command.strip() == "delete":
                connect().delete_file(path)
            else:
                with connect().open_output_stream(path) as stream:
                    stream.write(b"worker")
        except OSError as error:
            result = "OperationAborted" if "OperationAborted" in str(error) else repr(error)
        print(result, flush=True)
        os._exit(0)
    assert os.wait()[1] == 0
