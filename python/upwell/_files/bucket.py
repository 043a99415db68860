"""The objects below one s3:// address, as this process reaches them with its own keys.

obstore takes a gateway's page for an object or an empty listing, any 404 for a missing key, and
almost any 200 for a copy. The checks here make up for that, as the nodes' client does.
"""

import asyncio
import contextlib
import itertools
import os
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

from zarr.abc.buffer import Buffer, BufferPrototype
from zarr.storage import ObjectStore, StorePath

from upwell._extras import from_extra
from upwell._files.claiming import Fence, Write
from upwell._files.remote import BUCKET_SCHEME

with from_extra("s3"):
    from obstore import exceptions
    from obstore.store import S3Store

_KEY_VARIABLES = (
    "AWS_ACCESS_KEY_ID",
    "AWS_WEB_IDENTITY_TOKEN_FILE",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
)
_KEYS_PER_DELETE = 1000
_MAX_REQUESTS_AT_ONCE = 256
_MAX_PARTS = 10_000  # Of one upload.
_LEAST_PART_BYTES = 5 << 20
_CONFLICTS = exceptions.AlreadyExistsError, exceptions.PreconditionError, FileNotFoundError
_MAX_TRIES = 5  # A put may conflict with its own earlier try, or with a late one of a rival.
_DENIED = exceptions.PermissionDeniedError

_heeding: set[tuple[str | None, str]] = set()  # The servers and buckets that heed conditions.


class _Cells(ObjectStore[S3Store]):
    def __init__(self, s3: S3Store, bucket: "Bucket") -> None:
        super().__init__(s3)
        self._bucket, self._threads = bucket, ThreadPoolExecutor(_MAX_REQUESTS_AT_ONCE)

    def _inner(self, key: str) -> str:
        return key.removeprefix(self._bucket.prefix).lstrip("/")

    def _note(self, key: str, size_bytes: int | None) -> None:
        if (sizes := self._bucket.chunk_sizes) is None:
            return
        if size_bytes is None:
            sizes.pop(key, None)
        else:
            sizes[key] = size_bytes

    async def _call(self, request: Callable[..., Any], *arguments: Any) -> Any:
        return await asyncio.wrap_future(self._threads.submit(request, *arguments))

    async def get(self, key: str, prototype: BufferPrototype, byte_range: Any = None) -> Any:
        assert byte_range is None, "no copy has shards"
        if found := await self._call(self._bucket.get, key := self._inner(key)):
            self._note(key, len(found[0]))
        return found and prototype.buffer.from_bytes(found[0])

    async def set(self, key: str, value: Buffer) -> None:
        await self._call(self._bucket.put, key := self._inner(key), value.as_buffer_like())
        self._note(key, len(value))

    async def delete(self, key: str) -> None:
        await self._call(self._bucket.delete, [key := self._inner(key)])
        self._note(key, None)


class Bucket:
    """Keys are relative to the address, and "" is the object that has the address itself."""

    def __init__(self, url: str) -> None:
        self.url, variable = url.rstrip("/"), os.environ.get
        self.name, _, self.prefix = self.url.removeprefix(BUCKET_SCHEME).partition("/")
        if "\\" in url or {"", ".", ".."} & {*self.url[len(BUCKET_SCHEME) :].split("/")}:
            raise ValueError(f"{url} is no address of the form s3://BUCKET/NAME")
        has_no_role = variable("AWS_EC2_METADATA_DISABLED", "").lower() == "true"
        if has_no_role and not any(map(variable, _KEY_VARIABLES)):
            raise PermissionError(f"{url} needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
        self.endpoint = variable("AWS_ENDPOINT_URL_S3") or variable("AWS_ENDPOINT_URL") or None
        self.region = variable("AWS_REGION") or variable("AWS_DEFAULT_REGION") or "us-east-1"
        where: dict[str, Any] = {"endpoint": self.endpoint} if self.endpoint else {}
        with self.errors():
            self._s3 = S3Store(
                self.name, region=self.region, client_options={"allow_http": True}, **where
            )
        self.root = StorePath(_Cells(self._s3, self), self.prefix)
        # If it is set, it gets each chunk that is seen or put through `root`.
        self.chunk_sizes: dict[str, int] | None = None
        self.fence: Fence = contextlib.nullcontext
        # It stands round the fence of each deletion and each put.
        self.announced: Callable[[list[Write]], AbstractContextManager[Any]] = (
            contextlib.nullcontext
        )

    def __str__(self) -> str:
        return self.url

    @contextlib.contextmanager
    def errors(self) -> Iterator[None]:
        """Turns the failures of requests, also those that zarr makes, into OSErrors."""
        try:
            yield
        except (exceptions.BaseError, FileNotFoundError) as error:
            denials = exceptions.PermissionDeniedError, exceptions.UnauthenticatedError
            kind = PermissionError if isinstance(error, denials) else OSError
            cause = str(error).partition("\n\nDebug source")[0]
            raise kind(f"cannot use {self}: {cause}") from error

    def _path(self, key: str) -> str:
        return f"{self.prefix}/{key}".strip("/")

    def _entries(self, path: str, after: str | None = None) -> Iterator[Any]:
        """An empty listing is asked for twice."""
        for _ in range(2):
            entries = itertools.chain.from_iterable(self._s3.list(path or None, offset=after))
            if first := next(entries, None):
                yield first
                yield from entries
                return

    def sizes(self, folder: str = "") -> Iterator[tuple[str, int]]:
        """By key. A listing may lack an object, so it proves only what it has."""
        for entry in self._entries(self._path(folder)):
            yield entry["path"].removeprefix(self.prefix).lstrip("/"), entry["size"]

    def listed(self, folder: str = "") -> Iterator[str]:
        return (key for key, _ in self.sizes(folder))

    def _is_unlisted(self, path: str) -> bool:
        """S3 denies a missing key to whoever may list only a part of the bucket."""
        before = f"{path[:-1]}{chr(ord(path[-1]) - 1)}\uffff"
        with contextlib.suppress(exceptions.BaseError):
            paths = (entry["path"] for entry in self._entries(path.rpartition("/")[0], before))
            return next((own for own in paths if own >= path), None) != path
        return False

    def _opened(self, key: str) -> Any:
        """The answer to a read, or None if the store itself says that the object is missing."""
        try:
            found = self._s3.get(path := self._path(key))
        except FileNotFoundError as error:
            if "<Code>NoSuchKey</Code>" not in str(error):
                raise
            return None
        except _DENIED:
            if not self._is_unlisted(path):
                raise
            return None
        is_page = found.attributes.get("Content-Type", "").startswith("text/html")
        if is_page or not found.meta["e_tag"]:
            raise OSError(f"cannot use {self}: a web page came in place of {path}")
        return None if found.meta["e_tag"] == '""' else found  # SeaweedFS answers so for a folder.

    def _head(self, key: str) -> tuple[str, int]:
        """Its tag and size. The answer has no body, so an empty tag proves nothing."""
        with contextlib.suppress(FileNotFoundError, _DENIED):
            found = self._s3.head(self._path(key))
            return found["e_tag"] or "", found["size"]
        return "", 0

    def tag(self, key: str) -> str:
        """It is "" if the object is missing."""
        if tag := self._head(key)[0]:
            return tag
        return str(found.meta["e_tag"]) if (found := self._opened(key)) else ""

    def has(self, key: str) -> bool:
        return bool(self.tag(key))

    def has_size(self, key: str, size_bytes: int) -> bool:
        tag, found_bytes = self._head(key)
        return bool(tag) and found_bytes == size_bytes

    def get(self, key: str) -> tuple[bytes, str] | None:
        """With a tag for `swap`."""
        if (found := self._opened(key)) is None:
            return None
        tag = str(found.meta["e_tag"])
        return bytes(found.bytes()), tag

    def put(self, key: str, data: Any) -> str:
        """It replaces only what was there while the claim held, however long it is under way.
        Gives the new tag."""
        path = self._path(key)
        for tries_left in reversed(range(_MAX_TRIES)):
            mode: Any = {"e_tag": tag} if (tag := self._head(key)[0]) else "create"
            passing = _CONFLICTS if tries_left else ()
            with self.announced([(key, tag)]), self.fence(), contextlib.suppress(*passing):
                return str(self._s3.put(path, data, mode=mode, use_multipart=False)["e_tag"])
        raise AssertionError("the last try suppresses nothing")

    def upload(self, key: str, file: Path) -> str:
        """Gives the new tag. An upload in parts can have no condition. But it changes nothing
        before its last part, so only that is announced and fenced."""
        if (size_bytes := file.stat().st_size) <= _LEAST_PART_BYTES:
            return self.put(key, file.read_bytes())
        part_bytes = max(_LEAST_PART_BYTES, size_bytes // _MAX_PARTS + 1)

        def parts() -> Iterator[bytes]:
            yield from iter(lambda: source.read(part_bytes), b"")
            with ThreadPoolExecutor(1) as other:  # obstore's own thread may make no request.
                for guard in (self.announced([(key, None)]), self.fence()):
                    other.submit(ending.enter_context, guard).result()

        with file.open("rb") as source, contextlib.ExitStack() as ending:
            return str(self._s3.put(self._path(key), parts(), chunk_size=part_bytes)["e_tag"])

    def swap(self, key: str, tag: str | None, data: bytes) -> str | None:
        """Puts it only if the object has that tag, or for None is missing. Gives the new tag."""
        mode: Any = "create" if tag is None else {"e_tag": tag}
        try:
            return str(self._s3.put(self._path(key), data, mode=mode, use_multipart=False)["e_tag"])
        except _CONFLICTS:
            found = self.get(key)  # The answer to an earlier try may have been lost.
            return found[1] if found and found[0] == data else None

    def slot(self, key: str) -> "BucketSlot":
        return BucketSlot(f"{self}/{key}")

    def copy(self, key: str, to: "Bucket") -> None:
        """Within one bucket. It is tried until the new object is seen. An encrypted one may have
        another tag than its source."""
        before = to._head(key)[0]
        for _ in range(_MAX_TRIES):
            with to.fence():
                self._s3.copy(self._path(key), to._path(key))
            if (after := to._head(key)[0]) and (after != before or after == self.tag(key)):
                return
        raise OSError(f"cannot use {to}: it did not copy {self}/{key}; run the command again")

    def delete(self, keys: Iterable[str]) -> None:
        rest = iter([*keys])
        while batch := [*itertools.islice(rest, _KEYS_PER_DELETE)]:
            with self.announced([(key, None) for key in batch]), self.fence():
                self._s3.delete([*map(self._path, batch)])

    def delete_all(self, key: str) -> None:
        """All below it, or else the object itself."""
        self.delete([*self.listed(key)] or [key])
        self.delete(self.listed(key))  # One listing may lack some.

    def check_conditions(self, key: str, data: bytes) -> None:
        """Some servers ignore them in silence, and then fence nobody. The object has that data."""
        if (server := (self.endpoint, self.name)) in _heeding:
            return
        modes: list[Any] = ["create", {"e_tag": f'"{"0" * 32}"'}]
        for mode in modes:
            with contextlib.suppress(*_CONFLICTS):
                self._s3.put(self._path(key), data, mode=mode, use_multipart=False)
                self.delete([key])
                raise PermissionError(f"the server of {self} ignores the conditions of writes")
        _heeding.add(server)

    def settle(self) -> None:
        """Each request is durable once it has been answered."""


class BucketSlot:
    """The object that holds a claim."""

    def __init__(self, url: str) -> None:
        self._object = Bucket(url)

    def _get(self) -> tuple[str | None, str | None]:
        with self._object.errors():
            found = self._object.get("")
        return (found[0].decode("latin-1"), found[1]) if found else (None, None)

    def read(self) -> str | None:
        return self._get()[0]

    def swap(self, old: str | None, new: str | None) -> bool:
        """A deletion has no condition. If it hits a rival's claim, that rival fails."""
        text, tag = (None, None) if old is None else self._get()
        if text != old:
            return False
        with self._object.errors():
            if new is None:
                self._object.delete([""])
                return True
            if (is_put := self._object.swap("", tag, new.encode()) is not None) and old is None:
                self._object.check_conditions("", new.encode())
            return is_put
