"""One bucket of S3 in memory, whose answers a test may replace."""

import hashlib
import threading
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.etree import ElementTree
from xml.sax.saxutils import escape


def refusal(status, code):
    return status, {}, f"<Error><Code>{code}</Code><Message>test</Message></Error>".encode()


class S3(ThreadingHTTPServer):
    """It has conditional puts. `intercept` may answer in its place."""

    daemon_threads, request_queue_size = True, 512

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.objects, self.lock = {}, threading.RLock()
        self.intercept = lambda method, key, query, headers: None
        threading.Thread(target=self.serve_forever, args=[0.01], daemon=True).start()

    @property
    def variables(self):
        """They lead a client here, and nowhere else."""
        return {
            "AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{self.server_port}",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "AWS_EC2_METADATA_DISABLED": "true",
            "NO_PROXY": "*",
            "no_proxy": "*",
        }

    def handle_error(self, *_):
        pass

    def tag(self, key):
        return f'"{hashlib.md5(self.objects[key]).hexdigest()}"' if key in self.objects else None

    def listing(self, query):
        prefix, text, folders = query.get("prefix", ""), "", set()
        for key in sorted(key for key in self.objects if key.startswith(prefix)):
            if query.get("delimiter") and "/" in (rest := key[len(prefix) :]):
                folders.add(prefix + rest.partition("/")[0] + "/")
                continue
            text += f"<Contents><Key>{escape(key)}</Key><Size>{len(self.objects[key])}</Size>"
            text += f"<ETag>{self.tag(key)}</ETag>"
            text += "<LastModified>2027-01-01T00:00:00.000Z</LastModified></Contents>"
        text += "".join(f"<CommonPrefixes><Prefix>{f}</Prefix></CommonPrefixes>" for f in folders)
        return 200, {}, f"<ListBucketResult>{text}</ListBucketResult>".encode()

    def answer(self, method, url, headers, body):
        key = unquote(urlsplit(url).path)[1:].partition("/")[2]
        query = dict(parse_qsl(urlsplit(url).query, True))
        if reply := self.intercept(method, key, query, headers):
            return reply
        with self.lock:
            if "list-type" in query:
                return self.listing(query)
            if "delete" in query:
                keys = [
                    e.text for e in ElementTree.fromstring(body).iter() if e.tag.endswith("Key")
                ]
                text = "".join(f"<Deleted><Key>{escape(own)}</Key></Deleted>" for own in keys)
                for own in keys:
                    self.objects.pop(own, None)
                return 200, {}, f"<DeleteResult>{text}</DeleteResult>".encode()
            if method == "DELETE":
                self.objects.pop(key, None)
                return 204, {}, b""
            if method == "PUT":
                source = unquote(headers.get("x-amz-copy-source", "")).lstrip("/").partition("/")[2]
                if source and (body := self.objects.get(source)) is None:
                    return refusal(404, "NoSuchKey")
                wanted = headers.get("if-match", "").strip('"')
                is_stale = wanted and f'"{wanted}"' != self.tag(key)
                if is_stale or ("if-none-match" in headers and key in self.objects):
                    return refusal(412, "PreconditionFailed")
                self.objects[key] = body
                text = f"<CopyObjectResult><ETag>{self.tag(key)}</ETag></CopyObjectResult>"
                return 200, {"ETag": self.tag(key)}, text.encode() * bool(source)
            if key not in self.objects:
                return refusal(404, "NoSuchKey")
            body = self.objects[key]
            facts = {"ETag": self.tag(key), "Last-Modified": formatdate(usegmt=True)}
        if "range" not in headers:
            return 200, facts, body
        first, last = headers["range"].removeprefix("bytes=").split("-")
        first, last = (
            (int(first), int(last or len(body))) if first else (len(body) - int(last), len(body))
        )
        if first >= len(body):
            return refusal(416, "InvalidRange")
        part = body[first : last + 1]
        return (
            206,
            {**facts, "Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(body)}"},
            part,
        )


class _Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = {name.lower(): value for name, value in self.headers.items()}
        status, facts, body = self.server.answer(self.command, self.path, headers, body)
        self.send_response(status)
        for name, value in {**facts, "Content-Length": str(len(body))}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    do_PUT = do_DELETE = do_POST = do_HEAD = do_GET
