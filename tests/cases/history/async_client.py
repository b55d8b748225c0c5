"""A minimal asyncio S3 client that never retries by itself."""

import asyncio
import hashlib
import hmac
import ssl
import time
from urllib.parse import quote

TLS_CONTEXT = ssl.create_default_context()
TLS_CONTEXT.check_hostname, TLS_CONTEXT.verify_mode = False, ssl.CERT_NONE


class Response:
    """`status` is 0 if no response head arrived."""

    def __init__(self):
        self.status, self.headers, self.body, self.is_complete, self.error = 0, {}, b"", False, None
        self.start = time.monotonic()
        self.sent = self.head_time = self.end = None


class Client:
    def __init__(self, host, port, uses_tls, access_key, secret_key):
        self.host, self.port, self.uses_tls = host, port, uses_tls
        self.access_key, self.secret_key, self.idle_connections = access_key, secret_key, []
        self.signing_keys = {}

    def sign_head(self, method, path, query=None, headers=None, length=0):
        """The result is valid at every gateway, as behind a load balancer.
        `length=None` means chunked.
        """
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = {
            "host": "s3.test",
            "x-amz-date": timestamp,
            "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
        } | (headers or {})
        names, path = sorted(headers), quote(path)
        query = "&".join(
            f"{name}={quote(str(value), safe='')}" for name, value in sorted((query or {}).items())
        )
        canonical = "\n".join(
            [
                method,
                path,
                query,
                *(f"{name}:{headers[name]}" for name in names),
                "",
                ";".join(names),
                headers["x-amz-content-sha256"],
            ]
        )
        scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
        if scope not in self.signing_keys:
            key = f"AWS4{self.secret_key}".encode()
            for part in scope.split("/"):
                key = hmac.digest(key, part.encode(), "sha256")
            self.signing_keys[scope] = key
        text = (
            f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n"
            f"{hashlib.sha256(canonical.encode()).hexdigest()}"
        )
        signature = hmac.digest(self.signing_keys[scope], text.encode(), "sha256").hex()
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={self.access_key}/{scope}, "
            f"SignedHeaders={';'.join(names)}, Signature={signature}"
        )
        headers |= (
            {"transfer-encoding": "chunked"} if length is None else {"content-length": length}
        )
        lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        return f"{method} {path}{'?' if query else ''}{query} HTTP/1.1\r\n{lines}\r\n".encode()

    async def send_request(self, method, path, query=None, headers=None, body=b"", **options):
        return await self.send_signed(
            self.sign_head(method, path, query, headers, len(body)), body, **options
        )

    async def send_signed(
        self, head, body=b"", timeout_seconds=20, send_seconds=0, read_pause_seconds=0
    ):
        response, connection = Response(), None
        try:
            async with asyncio.timeout(timeout_seconds):
                while self.idle_connections and not connection:
                    connection = self.idle_connections.pop()
                    if connection[0].at_eof() or connection[1].is_closing():
                        connection[1].transport.abort()
                        connection = None
                connection = connection or await asyncio.open_connection(
                    self.host, self.port, ssl=TLS_CONTEXT if self.uses_tls else None, limit=1 << 18
                )
                await self.exchange_messages(
                    connection, head, body, response, send_seconds, read_pause_seconds
                )
        except (OSError, EOFError, TimeoutError) as error:
            response.error = type(error).__name__
            if response.status and isinstance(error, asyncio.IncompleteReadError):
                response.body = error.partial
        if (
            response.is_complete
            and response.headers.get("connection") != "close"
            and response.status < 500
        ):
            self.idle_connections.append(connection)
        elif connection:
            connection[1].transport.abort()
        response.end = time.monotonic()
        return response

    async def exchange_messages(
        self, connection, head, body, response, send_seconds, read_pause_seconds
    ):
        reader, writer = connection
        if b"transfer-encoding: chunked" in head:
            body = (b"%x\r\n%b\r\n" % (len(body), body) if body else b"") + b"0\r\n\r\n"
        writer.write(head)
        piece_length = len(body) // 12 + 1 if send_seconds else len(body) + 1
        for offset in range(0, len(body), piece_length):
            if send_seconds:
                await asyncio.sleep(send_seconds / 12)
            if writer.is_closing():
                break
            writer.write(body[offset : offset + piece_length])
            await writer.drain()
        response.sent = time.monotonic()
        lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
        response.head_time = time.monotonic()
        response.headers = {
            name.lower(): value.strip()
            for name, _, value in (line.partition(":") for line in lines[1:-2])
        }
        response.status = int(lines[0].split()[1])
        if read_pause_seconds:
            await asyncio.sleep(read_pause_seconds)
        if head.startswith(b"HEAD") or response.status in (204, 304):
            pass
        elif "content-length" in response.headers:
            response.body = await reader.readexactly(int(response.headers["content-length"]))
        else:
            while length := int(await reader.readuntil(b"\r\n"), 16):
                response.body += (await reader.readexactly(length + 2))[:-2]
            await reader.readexactly(2)
        response.is_complete = True
