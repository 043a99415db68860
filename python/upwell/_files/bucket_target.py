"""Exports to S3, which cannot rename. A store there opens once its metadata is put, at the end."""

import tempfile
from collections.abc import Generator, Mapping
from concurrent.futures import Executor
from pathlib import Path

from upwell._blocks import in_order
from upwell._catalog import Contents
from upwell._files import netcdf_target, zarr_target
from upwell._files.bucket import Bucket
from upwell._files.finding import METADATA_FILES
from upwell._files.outgoing import Outgoing

_MARK = ".upwell-export"  # Says that all beside it is an unfinished export, and names its layout.


def _has_metadata(place: Bucket) -> bool:
    return any(map(place.has, METADATA_FILES))


def _check_unused(place: Bucket) -> None:
    if any(place.listed()) and not place.has(_MARK):
        raise FileExistsError(f"{place} holds objects, but no Zarr store; move them away first")


def is_taken(target: Bucket) -> bool:
    """Whether an export would replace something. Raises if that is nothing which it may replace."""
    if target.has("") or _has_metadata(target):
        return True
    _check_unused(target)
    return False


def write_netcdf(
    target: Bucket, root: Contents, arrays: Mapping[str, Outgoing], pool: Executor, window: int
) -> Generator[int, None, None]:
    with tempfile.TemporaryDirectory(prefix="upwell-") as work:
        yield from netcdf_target.write(Path(work), root, arrays, pool, window)
        target.put("", Path(work, "data"))


def _clear(place: Bucket) -> None:
    """Leaves only a mark. Metadata goes first, so that no reader takes lost chunks for fill."""
    place.put(_MARK, b"")
    keys = set(place.listed()) - {_MARK, ""}
    names = {*METADATA_FILES, ".zmetadata"}
    for first in (keys & names, {key for key in keys if key.rpartition("/")[2] in names}):
        place.delete(first & keys)
        keys -= first
    place.delete(keys)


def write_zarr(
    target: Bucket, root: Contents, arrays: Mapping[str, Outgoing], pool: Executor, window: int
) -> Generator[int, None, None]:
    """The cells that are to replace a store are gathered beside it, and then copied by S3."""
    layout, (folder, _, name) = zarr_target.Layout(root, arrays), target.url.rpartition("/")
    beside = Bucket(f"{folder}/.{name}.partial")
    place = beside if _has_metadata(target) else target
    _check_unused(place)
    mark = place.get(_MARK)
    if not (resumed := mark is not None and mark[0] == layout.digest.encode()):
        _clear(place)
        place.put(_MARK, layout.digest.encode())
    yield from layout.copy_cells(place.root, resumed, pool, window)
    if place is beside:
        _clear(target)
        chunks = ((key, target) for key in beside.listed() if key != _MARK)
        yield from (0 for _ in in_order(pool, beside.copy, chunks, window))
    for batch in zarr_target.inner_first(layout.documents):
        list(pool.map(target.put, batch, batch.values()))
    target.delete([_MARK])
    if beside.has(_MARK):
        _clear(beside)
        beside.delete([_MARK])
