"""The headers by which web pages may read replies, and caches may keep them."""

import gzip
import hashlib
import re
from dataclasses import replace

from aiohttp import web

from upwell._serving.addresses import Address
from upwell._serving.forecasts import KEPT_S
from upwell._serving.views import Reply

MIN_GZIPPED_BYTES = 256
_VARY = {"Vary": "Origin, Accept-Encoding, Authorization"}


def cors_headers(request: web.BaseRequest, origins: tuple[str, ...]) -> dict[str, str]:
    """A browser adds no cookie or password by itself, since none of these allows credentials."""
    origin = "*" if "*" in origins else request.headers.get("Origin", "")
    if origin not in origins:
        return _VARY if origins else {}
    headers = _VARY | {"Access-Control-Allow-Origin": origin}
    if request.method != "OPTIONS":
        return headers | {"Access-Control-Expose-Headers": "Content-Range, ETag, Upwell-Error"}
    return headers | {
        "Access-Control-Allow-Methods": "GET, HEAD",
        "Access-Control-Allow-Headers": "Authorization, If-None-Match, Range",
        "Access-Control-Max-Age": "7200",
    }


def _takes_gzip(request: web.BaseRequest) -> bool:
    accepted = request.headers.get("Accept-Encoding", "")
    return bool(re.search(r"\bgzip\b(?!\s*;\s*q=0(\.0*)?\s*(,|$))", accepted, re.IGNORECASE))


def for_caches(
    request: web.BaseRequest, target: Address, reply: Reply
) -> tuple[Reply | None, dict[str, str]]:
    """A whole public reply, compressed, or None if the caller has it already. Outside a snapshot, a
    cache must ask each time: even a chunk changes, when steps are appended to it."""
    body = b"".join(reply.start)
    tag = hashlib.sha256(body).hexdigest()[:32]
    life = "no-cache" if target.snapshot is None else f"max-age={KEPT_S}, immutable"
    headers = _VARY | {"ETag": f'W/"{tag}"', "Cache-Control": f"public, {life}"}
    if any(known.value == tag for known in request.if_none_match or ()):
        return None, headers
    is_worth_it = len(body) >= MIN_GZIPPED_BYTES and reply.content_type != "image/png"
    if is_worth_it and _takes_gzip(request) and "Range" not in request.headers:
        body, headers["Content-Encoding"] = gzip.compress(body, 1, mtime=0), "gzip"
    return replace(reply, start=[body]), headers
