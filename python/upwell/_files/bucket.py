"""The objects below one s3:// address, as this process reaches them with its own keys."""

import contextlib
import os
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from zarr.storage import ObjectStore, StorePath

from upwell._extras import from_extra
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
        self.root = StorePath(ObjectStore(self._s3), self.prefix)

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

    def has(self, key: str) -> bool:
        with contextlib.suppress(FileNotFoundError):
            return bool(self._s3.head(self._path(key)))
        return False

    def get(self, key: str) -> tuple[bytes, str] | None:
        """With a tag for `swap`."""
        with contextlib.suppress(FileNotFoundError):
            found = self._s3.get(self._path(key))
            tag = str(found.meta["e_tag"])
            return bytes(found.bytes()), tag
        return None

    def put(self, key: str, data: bytes | Path) -> None:
        self._s3.put(self._path(key), data)

    def swap(self, key: str, tag: str | None, data: bytes) -> str | None:
        """Puts it only if the object has that tag, or for None is missing. Gives the new tag."""
        mode: Any = "create" if tag is None else {"e_tag": tag}
        try:
            return str(self._s3.put(self._path(key), data, mode=mode, use_multipart=False)["e_tag"])
        except (exceptions.AlreadyExistsError, exceptions.PreconditionError, FileNotFoundError):
            found = self.get(key)  # The answer to an earlier try may have been lost.
            return found[1] if found and found[0] == data else None

    def copy(self, key: str, to: "Bucket") -> None:
        """Within one bucket."""
        self._s3.copy(self._path(key), to._path(key))

    def delete(self, keys: Iterable[str]) -> None:
        if paths := [*map(self._path, keys)]:
            self._s3.delete(paths)

    def delete_all(self, key: str) -> None:
        """All below it, or else the object itself."""
        self.delete([*self.listed(key)] or [key])

    def settle(self) -> None:
        """Each request is durable once it has been answered."""
