"""The objects below one s3:// address, as this process reaches them with its own keys."""

import asyncio
import contextlib
import itertools
import os
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

from zarr.abc.buffer import Buffer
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
_MAX_PUTS_AT_ONCE = 256
_MAX_PARTS = 10_000  # Of one upload.
_LEAST_PART_BYTES = 5 << 20
_CONFLICTS = exceptions.AlreadyExistsError, exceptions.PreconditionError, FileNotFoundError
_MAX_TRIES = 5  # A put may conflict with its own earlier try, or with a late one of a rival.


class _Cells(ObjectStore[S3Store]):
    def __init__(self, s3: S3Store, bucket: "Bucket") -> None:
        super().__init__(s3)
        self._bucket, self._threads = bucket, ThreadPoolExecutor(_MAX_PUTS_AT_ONCE)

    def _inner(self, key: str) -> str:
        return key.removeprefix(self._bucket.prefix).lstrip("/")

    async def set(self, key: str, value: Buffer) -> None:
        put = self._threads.submit(self._bucket.put, self._inner(key), value.as_buffer_like())
        await asyncio.wrap_future(put)

    async def delete(self, key: str) -> None:
        await asyncio.wrap_future(self._threads.submit(self._bucket.delete, [self._inner(key)]))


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

    def listed(self, folder: str = "") -> Iterator[str]:
        for batch in self._s3.list(self._path(folder) or None):
            yield from (entry["path"].removeprefix(self.prefix).lstrip("/") for entry in batch)

    def tag(self, key: str) -> str:
        """It is "" if the object is missing."""
        with contextlib.suppress(FileNotFoundError):
            return str(self._s3.head(self._path(key))["e_tag"])
        return ""

    def has(self, key: str) -> bool:
        return bool(self.tag(key))

    def get(self, key: str) -> tuple[bytes, str] | None:
        """With a tag for `swap`."""
        with contextlib.suppress(FileNotFoundError):
            found = self._s3.get(self._path(key))
            tag = str(found.meta["e_tag"])
            return bytes(found.bytes()), tag
        return None

    def put(self, key: str, data: Any) -> str:
        """It replaces only what was there while the claim held, however long it is under way.
        Gives the new tag."""
        path = self._path(key)
        for tries_left in reversed(range(_MAX_TRIES)):
            mode: Any = {"e_tag": tag} if (tag := self.tag(key)) else "create"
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
        """Within one bucket."""
        with to.fence():
            self._s3.copy(self._path(key), to._path(key))

    def delete(self, keys: Iterable[str]) -> None:
        rest = iter([*keys])
        while batch := [*itertools.islice(rest, _KEYS_PER_DELETE)]:
            with self.announced([(key, None) for key in batch]), self.fence():
                self._s3.delete([*map(self._path, batch)])

    def delete_all(self, key: str) -> None:
        """All below it, or else the object itself."""
        self.delete([*self.listed(key)] or [key])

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
            return new is None or self._object.swap("", tag, new.encode()) is not None
