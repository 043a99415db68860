"""Runs `upwell serve`, and the clients that read from it."""

import contextlib
import http.client
import http.server
import os
import shutil
import subprocess
import sys
import threading
import urllib.error
import urllib.request
from dataclasses import dataclass
from pathlib import Path

import netCDF4
import pytest
import zarr

COMMAND = [Path(sys.executable).with_name("upwell"), "serve"]


def needs(*programs):
    lacking = [program for program in programs if not shutil.which(program)]
    return pytest.mark.skipif(bool(lacking), reason=f"{lacking} would come from micromamba")


def tool(*words, check=True, **variables):
    done = subprocess.run(
        [*map(str, words)], capture_output=True, text=True, timeout=120, env=os.environ | variables
    )
    assert not check or done.returncode == 0, done.stderr
    return done


@dataclass(frozen=True)
class Server:
    url: str
    token: str

    @property
    def headers(self):
        return {"Authorization": f"Bearer {self.token}"} if self.token else {}

    def get(self, path, method="GET", **more):
        request = urllib.request.Request(self.url + path, None, self.headers | more, method=method)
        try:
            with urllib.request.urlopen(request, timeout=120) as reply:
                return reply.status, reply.read()
        except urllib.error.HTTPError as error:
            return error.code, error.read()

    def current(self, path):
        status, body = self.get(f"/current{path}")
        assert status == 200, body
        return body.decode().strip()

    def with_password(self, path):
        return self.url.replace("://", f"://me:{self.token}@") + path

    def netcdf(self, path):
        return netCDF4.Dataset(self.with_password(path))

    def store(self, path):
        options = {"headers": self.headers}
        return zarr.storage.FsspecStore.from_url(self.url + path, options, read_only=True)

    def zarr(self, path, version=3):
        return zarr.open(self.store(path), mode="r", zarr_format=version)

    def tensorstore(self, path, version=3):
        import tensorstore

        headers = [f"{key}: {value}" for key, value in self.headers.items()]
        place = {"driver": "http", "base_url": f"{self.url}{path}/", "headers": headers}
        once = {"http_request_retries": {"max_retries": 0}}
        driver = "zarr3" if version == 3 else "zarr"
        return tensorstore.open({"driver": driver, "kvstore": place, "context": once}).result()

    def gdal(self, path, target, cut=lambda request: False, **variables):
        """Copies a 2-d array, at PATH or PATH:/ARRAY, to a file of raw cells. From the first
        request that `cut` holds for, none gets a reply."""
        with _adding_token(self, cut) as url:
            file, _, array = path.partition(":")
            source = f'ZARR:"/vsicurl/{url}{file}"' + f":{array}" * bool(array)
            words = ["gdal_translate", "-q", "-of", "ENVI", source, target]
            # It looks for a coordinate x as far up as http://x/. The relay, its proxy, ends that.
            variables |= {"GDAL_HTTP_PROXY": url, "no_proxy": "127.0.0.1", "GDAL_HTTP_NETRC": "NO"}
            return tool(*words, check=False, **variables)


@contextlib.contextmanager
def _adding_token(server, cut):
    """Relays to the server, so that a tool which may ask other hosts never has the token."""
    is_cut = threading.Event()

    class Relay(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            if is_cut.is_set() or cut(f"{self.command} {self.path}"):
                is_cut.set()
                return
            if not self.path.startswith("/"):
                self.send_error(404)
                return
            onward = http.client.HTTPConnection(server.url.removeprefix("http://"), timeout=120)
            with contextlib.closing(onward):
                onward.request(self.command, self.path, None, dict(self.headers) | server.headers)
                reply = onward.getresponse()
                self.send_response_only(reply.status)
                for name, value in reply.getheaders():
                    if name.lower() != "transfer-encoding":
                        self.send_header(name, value)
                self.end_headers()
                self.wfile.write(reply.read())

        do_HEAD = do_GET

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Relay) as relay:
        threading.Thread(target=relay.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{relay.server_port}"
        finally:
            relay.shutdown()


@contextlib.contextmanager
def serving(address, credentials, *flags):
    """The server has its usual credentials, and the `Server` shows the token of `credentials`."""
    words = [*COMMAND, "--cluster", address, "--listen=127.0.0.1:0", "--workers=1", *flags]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as process:
        try:
            url = process.stdout.readline().strip()
            assert url, "the server did not start"
            yield Server(url, (credentials / "token").read_text().strip())
        finally:
            process.terminate()
    assert process.returncode == 0
