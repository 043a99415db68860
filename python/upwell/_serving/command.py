"""The flags of `upwell serve`, its listening socket, and its worker processes."""

import argparse
import importlib.util
import ipaddress
import multiprocessing
import multiprocessing.connection
import re
import signal
import socket
import ssl
import sys
from typing import Any

from upwell import _native
from upwell._catalog import exists
from upwell._cluster import connect
from upwell._files.command import count
from upwell.errors import Error

DEFAULT_ADDRESS = "127.0.0.1:8390"
MAX_DEFAULT_WORKERS = 4

_HELP = """\
Serves datasets read-only, as Zarr at /zarr/NAME, as OPeNDAP at /dap/NAME, and for GDAL at
/gdal/NAME.json. Each caller sends its own token, as a Bearer header or as the password of Basic
authentication. Point series are at /edr/NAME, and map tiles at /tiles/NAME.

Example:
  upwell serve --listen 127.0.0.1:8390
  ncdump -h "http://me:$(cat credentials/token)@127.0.0.1:8390/dap/ocean"
  upwell serve --public forecast --cors https://maps.example
"""


def address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    if not 0 <= int(port) < 2**16:
        raise ValueError(text)
    return host.strip("[]") or "127.0.0.1", int(port)


def group(text: str) -> str:
    name = text.strip("/")
    if any(not part or part.startswith(".") for part in name.split("/")) or not name.isprintable():
        raise argparse.ArgumentTypeError(f"{text!r} names no group that can be served")
    return name


def origin(text: str) -> str:
    """As a browser sends it."""
    plain = text.lower().removesuffix("/")
    if not re.fullmatch(r"\*|https?://([-\w.]+|\[[0-9a-f:]+\])(:[0-9]+)?", plain, re.ASCII):
        raise argparse.ArgumentTypeError(f"{text!r} is not like https://maps.example, or *")
    return plain.removesuffix(":443" if plain.startswith("https") else ":80")


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="upwell serve", description=_HELP, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--cluster", metavar="HOST:PORT", help="default: UPWELL_CLUSTER")
    add("--credentials", metavar="DIR", help="to check the cluster, and to read --public groups")
    many: dict[str, Any] = {"action": "append", "default": []}
    add("--public", type=group, metavar="GROUP", help="serve it without a token", **many)
    add("--cors", type=origin, metavar="ORIGIN", help="let that site's pages read replies", **many)
    add(
        "--listen",
        type=address,
        default=DEFAULT_ADDRESS,
        metavar="HOST:PORT",
        help="default: %(default)s",
    )
    add("--tls-cert", metavar="FILE", help="this server's certificate chain; needed off loopback")
    add("--tls-key", metavar="FILE", help="its private key, unless that is in the same file")
    add("--timeout", type=float, default=30, metavar="SECONDS", help="to wait for the cluster")
    workers = min(_native.usable_cores(), MAX_DEFAULT_WORKERS)
    add("--workers", type=count, default=workers, help="processes; default: %(default)s")
    return parser


def _tls(certificate: str | None, key: str | None) -> ssl.SSLContext | None:
    if certificate is None:
        if key is not None:
            raise ValueError("--tls-key needs --tls-cert")
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(certificate, key)
    except OSError as error:
        raise ValueError(
            f"cannot load a PEM certificate from {certificate} with its key from "
            f"{key or certificate}: {error}"
        ) from error
    return context


def _listen(host: str, port: int, has_tls: bool) -> socket.socket:
    try:
        family, *_, where = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        if not has_tls and not ipaddress.ip_address(where[0]).is_loopback:
            raise ValueError(
                f"{host} is not a loopback address, so callers' tokens would cross the network; "
                "give --tls-cert and --tls-key"
            )
        return socket.create_server(where, family=family, backlog=socket.SOMAXCONN)
    except OSError as error:
        raise OSError(f"cannot listen on {host}:{port}: {error.strerror}") from error


def _serve(options: argparse.Namespace) -> int:
    from upwell._serving import server

    tls = _tls(options.tls_cert, options.tls_key)
    host, port = options.listen
    listener = _listen(host, port, has_tls=tls is not None)
    # Read-ahead would keep cells for every caller, whose requests are spread over the workers.
    session = connect(
        options.cluster, timeout=options.timeout, credentials=options.credentials, read_ahead=0
    )._session
    for name in options.public:
        if not exists(session, name):
            print(f"upwell serve: there is no {name!r} yet to make public", file=sys.stderr)
    settings = server.Settings(session.known_endpoint(), tuple(options.public), tuple(options.cors))
    fork = multiprocessing.get_context("fork")
    workers = [
        fork.Process(target=server.run, args=(settings, listener, tls), daemon=True)
        for _ in range(options.workers)
    ]
    for worker in workers:
        worker.start()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    host, port = listener.getsockname()[:2]
    host = f"[{host}]" if ":" in host else host
    print(f"{'https' if tls else 'http'}://{host}:{port}", flush=True)
    multiprocessing.connection.wait([worker.sentinel for worker in workers])
    raise Error("a worker process ended, so the server has stopped")


def main(words: list[str]) -> int:
    """Runs until SIGINT or SIGTERM, and returns the exit code."""
    options = _parser().parse_args(words)
    try:
        if importlib.util.find_spec("aiohttp") is None:
            raise Error("it needs the package's extra `serve`: pip install 'upwell[serve]'")
        return _serve(options)
    except (Error, OSError, ValueError) as error:
        print(f"upwell serve: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 0
