"""An S3 endpoint in memory, which can show another copy of its bucket for any one request."""

import http.server
import os
import threading
import zlib
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape


def etag(body):
    return f'"{zlib.crc32(body):08x}"'


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def answer(self):
        url = urlsplit(self.path)
        key, query = unquote(url.path).split("/", 2)[2:], dict(parse_qsl(url.query))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if "list-type" in query:
            status, headers, body = self.listing(self.server.choose(), query["prefix"])
        else:
            status, headers, body = self.act(self.server.choose(), *key, body)
        fails = self.command == "GET" and self.server.unreadable.intersection(key)
        if fails or (self.command == "PUT" and self.server.falters()):
            status, headers, body = 500, {}, b"<Error><Code>InternalError</Code></Error>"
        self.send_response(status)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_DELETE = answer

    def act(self, objects, key, body):
        if self.command == "DELETE":
            objects.pop(key, None)
            return 204, {}, b""
        if original := self.headers.get("x-amz-copy-source"):
            body = objects.get(unquote(original).partition("/")[2])
        elif self.command == "GET":
            body = objects.get(key)
        if body is None:
            return 404, {}, b"<Error><Code>NoSuchKey</Code></Error>"
        if self.command == "PUT":
            objects[key] = body
            return 200, {"ETag": etag(body)}, b""
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        if first >= len(body):
            return 416, {}, b"<Error><Code>InvalidRange</Code></Error>"
        part = body[first : last + 1]
        return 206, {"Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(body)}"}, part

    def listing(self, objects, prefix):
        entries = [
            f"<Contents><Key>{escape(key)}</Key><Size>{len(body)}</Size></Contents>"
            for key, body in objects.copy().items()
            if key.startswith(prefix) and "/" not in key[len(prefix) :]
        ]
        return 200, {}, f"<ListBucketResult>{''.join(sorted(entries))}</ListBucketResult>".encode()


class Endpoint(http.server.ThreadingHTTPServer):
    """Points this process's AWS settings at itself. A bucket is a dict of objects."""

    location = "s3://archive/cluster"
    request_queue_size = 1024

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.objects = {}
        self.choose = lambda: self.objects  # The bucket that the next request sees.
        self.falters = lambda: False  # Whether a PUT that took effect is answered with an error.
        self.unreadable = set()  # Each GET of these keys is answered so.
        threading.Thread(target=self.serve_forever, daemon=True).start()
        os.environ.update(
            AWS_ENDPOINT_URL_S3=f"http://127.0.0.1:{self.server_port}",
            AWS_ACCESS_KEY_ID="any",
            AWS_SECRET_ACCESS_KEY="any",
            AWS_EC2_METADATA_DISABLED="true",
            no_proxy="*",
        )

    def handle_error(self, *_):
        """Nodes are killed amid their requests."""
