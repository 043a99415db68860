"""One worker of `upwell serve`: addresses, tokens, and how replies and failures go over HTTP."""

import asyncio
import contextlib
import importlib
import logging
import multiprocessing
import re
import socket
import ssl
import struct
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from typing import Any
from urllib.parse import quote

from aiohttp import BasicAuth, web

from upwell import errors
from upwell._serving import (
    browsers,
    callers,
    dap,
    forecasts,
    kerchunk,
    public,
    versions,
    zarr_store,
)
from upwell._serving.addresses import MAP_PROTOCOLS, Address, OpenAgain, Outdated
from upwell._serving.dap_types import is_netcdf
from upwell._serving.views import PLAIN_TEXT, Query, Reply
from upwell._session import Endpoint, Session

MAX_REPLIES = 32  # Being made or sent at once. Further requests wait.
SEND_BYTES = 1 << 20
SEND_TIMEOUT_S = 60  # A client that takes less than SEND_BYTES in this time is cut off.
MAX_REQUEST_LINE_BYTES = 64 << 10

_PROTOCOLS = {
    "zarr": zarr_store.answer,
    "dap": dap.answer,
    "gdal": kerchunk.answer,
    "index": versions.index,
}
_HEEDFUL_CLIENTS = re.compile(
    r"Python/\S+ aiohttp/|python-(httpx|requests)/|tensorstore/|object_store/|curl/|Wget/"
)
_STATUSES: list[tuple[Any, int]] = [
    (callers.UnknownCaller, 401),
    (errors.PermissionDenied, 403),
    (errors.NotFound, 404),
    (errors.Dropped, 410),
    (public.TooManyRequests, 429),
    ((ValueError, IndexError), 400),
    ((errors.Unavailable, errors.OutcomeUnknown, errors.TimedOut), 503),
]
_HEADERS = {"Cache-Control": "no-store", "X-Content-Type-Options": "nosniff"}
_COOKIE = "upwell-shape"
_log = logging.getLogger("upwell serve")


@dataclass(frozen=True)
class Settings:
    endpoint: Endpoint
    public: tuple[str, ...] = ()  # The groups that need no token.
    origins: tuple[str, ...] = ()  # Of the web pages that may read replies.


def _agent(request: web.BaseRequest) -> str:
    return request.headers.get("User-Agent", "")


def _token(request: web.BaseRequest) -> str:
    header = request.headers.get("Authorization", "")
    scheme, _, value = header.partition(" ")
    if scheme.lower() == "bearer":
        return value.strip()
    try:
        basic = BasicAuth.decode(header)
    except ValueError:
        raise callers.UnknownCaller(
            "send your token, as a Bearer header or as the password of Basic authentication"
        ) from None
    return str(basic.password or basic.login).strip()


def _of_maps(query: Query) -> Reply:
    """Their libraries take seconds to load, which a server that draws no maps is spared."""
    reply: Reply = importlib.import_module(f"upwell._serving.maps.{query.address.protocol}").answer(
        query
    )
    return reply


def _answer(settings: Settings, token: str | None, target: Address, *details: str) -> Reply:
    """The public has no token."""

    def use(session: Session) -> Reply:
        answer = (
            versions.current if target.asks_current else _PROTOCOLS.get(target.protocol, _of_maps)
        )
        return answer(Query(session, target, *details))

    if target.path.startswith("."):  # The cluster does not note when such names are used again.
        raise errors.NotFound("names that begin with a dot are not served")
    if token is not None:
        live = callers.session_for(settings.endpoint, token)
    elif target.path:
        live = public.session_for(settings.endpoint, settings.public)
    else:
        lines = [f"{Address('index', group)}\n" for group in settings.public]
        return Reply(PLAIN_TEXT, ["".join(lines).encode()])
    is_live = target.protocol in MAP_PROTOCOLS and not (target.snapshot or target.asks_current)
    try:
        if target.view and not is_live:
            posed, target = forecasts.showing(live, target)
            return use(posed)
        if target.snapshot is None:
            return use(live)
        return callers.in_snapshot(live, target.snapshot, use)
    except errors.Unavailable:  # After a restore, only a new connection works.
        callers.forget_all()
        public.session_for.cache_clear()
        raise


def _for_public(
    settings: Settings, request: web.BaseRequest, target: Address, *details: str
) -> tuple[Reply | None, dict[str, str]]:
    reply = _answer(settings, None, replace(target, is_public=True), *details)
    return (reply, {}) if target.protocol == "dap" else browsers.for_caches(request, target, reply)


def _heeds_statuses(request: web.BaseRequest, status: int) -> bool:
    """GDAL shows fill for a chunk with any status but 200. Programs that embed it give it other
    names, or none, so the clients that are known to differ are listed. It always sends Accept.

    It asks for no range, to which one byte could be a valid answer. Until it has sent its token,
    it needs the true status."""
    if status == 401 and "Authorization" not in request.headers:
        return True
    if "Range" in request.headers or "Sec-Fetch-Mode" in request.headers:  # As browsers send.
        return True
    agent = _agent(request)
    return "Accept" not in request.headers or bool(_HEEDFUL_CLIENTS.match(agent))


def _failure(
    request: web.BaseRequest, target: Address, error: Exception, headers: dict[str, str]
) -> web.Response:
    status = next((status for kinds, status in _STATUSES if isinstance(error, kinds)), 500)
    if status >= 500:
        _log.error("%r: %s", target.path, error, exc_info=not isinstance(error, errors.Error))
    headers = headers | {"Content-Type": PLAIN_TEXT}
    is_waiting = "Authorization" not in request.headers and is_netcdf(_agent(request))
    if is_waiting and status in (400, 403, 404):  # It sends a URL's password only when asked to.
        status = 401
    if status == 401:
        headers["WWW-Authenticate"] = 'Basic realm="upwell"'
    body = f"{error}\n".encode(errors="backslashreplace")
    if target.protocol == "dap":
        body = dap.error_body(status, str(error))
    elif zarr_store.is_chunk(target.path):
        status = 410 if status == 404 else status
        if target.protocol == "zarr" and not _heeds_statuses(request, status):
            headers["Upwell-Error"] = f"{status} {quote(body[:1000], ' ,:/')}"
            status, body = 200, zarr_store.NOT_A_CHUNK
    # Of a failure, most Python clients show only this line.
    reason = f"Gone, open {error.successor}" if isinstance(error, Outdated) else None
    response = web.Response(status=status, reason=reason, body=body, headers=headers)
    if isinstance(error, OpenAgain):
        response.del_cookie(_COOKIE)
    return response


class _Server:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._turns, self._public_turns = asyncio.Semaphore(MAX_REPLIES), public.Turns()

    def _is_public(self, request: web.BaseRequest, target: Address) -> bool:
        if not (groups := self._settings.public) or "Authorization" in request.headers:
            return False
        return target == Address("index", "") or public.covers(groups, target)

    async def handle(self, request: web.BaseRequest) -> web.StreamResponse:
        settings = self._settings
        headers = _HEADERS | browsers.cors_headers(request, settings.origins)
        if request.method == "OPTIONS" and settings.origins:
            return web.Response(status=204, headers=headers)
        if request.method not in ("GET", "HEAD"):
            raise web.HTTPMethodNotAllowed(
                request.method, ["GET", "HEAD"], text="It is read-only.\n"
            )
        raw_path, _, constraint = request.raw_path.partition("?")
        if (target := Address.parse(raw_path)) is None:
            raise web.HTTPNotFound(
                text="Datasets are at /zarr/NAME and /dap/NAME, and / lists them.\n",
                headers=headers,
            )
        agent = _agent(request)
        details = constraint, agent, request.cookies.get(_COOKIE, "")
        async with contextlib.AsyncExitStack() as turns:
            try:
                if is_public := self._is_public(request, target):
                    await turns.enter_async_context(self._public_turns.of(request.remote))
                await turns.enter_async_context(self._turns)
                if is_public:
                    reply, more = await asyncio.to_thread(
                        _for_public, settings, request, target, *details
                    )
                    headers |= more
                else:
                    reply = await asyncio.to_thread(
                        _answer, settings, _token(request), target, *details
                    )
            except Exception as error:
                return _failure(request, target, error, headers)
            if reply is None:
                return web.Response(status=304, headers=headers)
            return await _send(request, target, reply, headers)


def _asked_range(
    request: web.BaseRequest, response: web.StreamResponse, whole: memoryview
) -> memoryview:
    """Sets the status to match. HTTP has a server ignore a range that it does not understand."""
    response.headers["Accept-Ranges"] = "bytes"
    try:
        wanted = request.http_range
    except ValueError:
        return whole
    if "Range" not in request.headers or "If-Range" in request.headers:
        return whole
    if not (span := range(len(whole))[wanted]):
        raise web.HTTPRequestRangeNotSatisfiable(
            headers={**response.headers, **_HEADERS, "Content-Range": f"bytes */{len(whole)}"}
        )
    response.set_status(206)
    response.headers["Content-Range"] = f"bytes {span[0]}-{span[-1]}/{len(whole)}"
    return whole[wanted]


async def _send(
    request: web.BaseRequest, target: Address, reply: Reply, headers: dict[str, str]
) -> web.StreamResponse:
    response = web.StreamResponse(headers=headers | {"Content-Type": reply.content_type})
    if target.protocol == "dap":  # By these, netCDF-Java and libdap know a DAP2 server.
        kind = target.path.rpartition(".")[2].replace("dods", "data")
        response.headers.update({"Content-Description": f"dods_{kind}", "XDODS-Server": "dods/3.2"})
    if reply.cookie:
        response.set_cookie(_COOKIE, reply.cookie)
    parts, rest = [memoryview(part) for part in reply.start], reply.rest
    if target.protocol in ("zarr", "gdal"):
        parts = [_asked_range(request, response, *parts)]
    if rest is None:
        response.content_length = sum(map(len, parts))
    if target.path.endswith(".dods") and is_netcdf(_agent(request)) and request.keep_alive:
        # After a 200, netCDF's client takes a reply that was cut short for a whole one, and returns
        # cells that it never got. It fails only on a reset, and only after another status.
        response.set_status(203)
        _reset_on_close(request)
    try:
        await response.prepare(request)
        if request.method == "GET":
            await _write_all(response, parts, rest)
        await response.write_eof()
    except Exception as error:
        if not isinstance(error, ConnectionError):
            _log.error("%r was cut short: %r", target.path, error)
        _reset_on_close(request)
        if request.transport is not None:
            request.transport.abort()
    finally:
        if rest is not None:
            await asyncio.to_thread(rest.close)
    return response


async def _write_all(response: web.StreamResponse, parts: list[memoryview], rest: Any) -> None:
    """Makes each part of `rest` while the one before it is sent."""
    while parts:
        coming = rest and asyncio.create_task(asyncio.to_thread(next, rest, None))
        try:
            for part in parts:
                for start in range(0, len(part), SEND_BYTES):
                    async with asyncio.timeout(SEND_TIMEOUT_S):
                        await response.write(part[start : start + SEND_BYTES])
        finally:
            made = await coming if coming else None
        parts = [] if made is None else [memoryview(made)]


def _reset_on_close(request: web.BaseRequest) -> None:
    """It also holds if this process is killed."""
    if (connection := request.get_extra_info("socket")) is not None:
        with contextlib.suppress(OSError):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


async def _serve(server: _Server, listener: socket.socket, tls: ssl.SSLContext | None) -> None:
    loop, orphaned = asyncio.get_running_loop(), asyncio.Event()
    loop.set_default_executor(ThreadPoolExecutor(MAX_REPLIES))
    handler = web.Server(server.handle, access_log=None, max_line_size=MAX_REQUEST_LINE_BYTES)
    await loop.create_server(handler, sock=listener, ssl=tls, backlog=socket.SOMAXCONN)
    if parent := multiprocessing.parent_process():
        loop.add_reader(parent.sentinel, orphaned.set)
    await orphaned.wait()


def run(settings: Settings, listener: socket.socket, tls: ssl.SSLContext | None) -> None:
    """Serves until it is killed, or the process that started it ends."""
    logging.basicConfig(format="%(asctime)s %(name)s: %(message)s")
    # Its reports of malformed requests would repeat their headers, and so a token.
    logging.getLogger("aiohttp.server").disabled = True
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(_serve(_Server(settings), listener, tls))
