"""Opens Icechunk repositories, in a directory or a bucket, and reads one for an import."""

import contextlib
import functools
from collections.abc import Collection, Iterator
from pathlib import Path

from upwell._extras import from_extra
from upwell._files import zarr_source
from upwell._files.remote import BUCKET_SCHEME
from upwell._files.source import Cells, Part, Source

with from_extra("icechunk"):
    import icechunk

BRANCH = "main"


def storage(address: str) -> icechunk.Storage:
    if not address.startswith(BUCKET_SCHEME):
        icechunk.set_logs_filter("error")  # It warns of rival writers in any directory.
        return icechunk.local_filesystem_storage(address)
    from upwell._files.bucket import Bucket

    place = Bucket(address)
    return icechunk.s3_storage(
        bucket=place.name,
        prefix=place.prefix,
        region=place.region,
        endpoint_url=place.endpoint,
        allow_http=True,
        force_path_style=bool(place.endpoint),
        from_env=True,
    )


def opened(address: str) -> icechunk.Repository:
    return icechunk.Repository.open(storage(address))


@contextlib.contextmanager
def errors(address: str) -> Iterator[None]:
    try:
        yield
    except (icechunk.IcechunkError, icechunk.ConflictError) as error:
        raise OSError(f"cannot use {address}: {error}") from error


class NewestCommit:
    """It stays as it is, whatever is committed later."""

    def __init__(self, address: str) -> None:
        with errors(address):
            session = opened(address).readonly_session(BRANCH)
        self._store, self.name = session.store, f"{address}@{session.snapshot_id}"

    def scan(self, skip: Collection[str]) -> Source:
        with errors(self.name):
            source, arrays = zarr_source.describe(Path(self.name), self._store, skip)
        for path, array in arrays.items():
            reader = functools.partial(zarr_source.read, array)
            source.cells[path] = Cells([Part(reader, self.name, path)])
        source.file = self.name
        return source
