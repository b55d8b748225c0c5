"""Usage: ENDPOINT BUCKET. Sends an empty PUT and then another on the same connection."""

import io
import sys

import botocore.session
from botocore.config import Config

assert botocore.__version__.startswith("1.34."), botocore.__version__
endpoint, bucket = sys.argv[1:]
config = Config(read_timeout=5, retries={"total_max_attempts": 1})
client = botocore.session.get_session().create_client("s3", endpoint_url=endpoint, config=config)
client.put_object(Bucket=bucket, Key="empty", Body=io.BytesIO())
client.put_object(Bucket=bucket, Key="photo", Body=io.BytesIO(b"photo"))
client.put_object(Bucket=bucket, Key="empty", Body=io.BytesIO())
try:
    client.put_object(Bucket="absent", Key="photo", Body=io.BytesIO(b"photo"))
except client.exceptions.NoSuchBucket:
    sys.exit(0)
sys.exit("a refused PUT returned success")
