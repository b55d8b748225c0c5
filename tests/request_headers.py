"""Sets headers that boto3 has no parameter for, or does not encode."""

import base64
import contextlib
import hashlib


@contextlib.contextmanager
def add_headers(client, headers):
    """Replaces `headers` in each request after it is signed. A value of None removes one."""

    def replace_headers(request, **_):
        for name, value in headers.items():
            request.headers.pop(name, None)
            if value is not None:
                request.headers[name] = value

    client.meta.events.register("before-send.s3", replace_headers)
    try:
        yield
    finally:
        client.meta.events.unregister("before-send.s3", replace_headers)


def encode_customer_key(arguments):
    """boto3 encodes the SSE-C key in `arguments` for every operation but ListParts."""
    if not (key := arguments.get("SSECustomerKey")):
        return arguments
    key = key.encode() if isinstance(key, str) else key
    return arguments | {
        "SSECustomerKey": base64.b64encode(key).decode(),
        "SSECustomerKeyMD5": base64.b64encode(hashlib.md5(key).digest()).decode(),
    }
