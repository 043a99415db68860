"""Exports to S3, which cannot rename. A store there opens once its metadata is put, at the end."""

import contextlib
import hashlib
import tempfile
from collections.abc import Callable, Collection, Generator, Iterator, Mapping
from concurrent.futures import Executor
from pathlib import Path

from upwell._blocks import in_order
from upwell._catalog import Contents
from upwell._files import netcdf_target, zarr_target
from upwell._files.announcing import Announcements, announcing
from upwell._files.bucket import Bucket, BucketSlot
from upwell._files.claiming import STORE_CLAIM, Claim, Write
from upwell._files.finding import METADATA_FILES
from upwell._files.outgoing import Outgoing

_MARK = ".upwell-export"  # Says that all beside it is an unfinished export, and names its layout.


def _has_metadata(place: Bucket) -> bool:
    return any(map(place.has, METADATA_FILES))


def _contents(place: Bucket) -> Iterator[str]:
    return (key for key in place.listed() if key and not key.startswith(STORE_CLAIM))


def _check_unused(place: Bucket) -> None:
    if any(_contents(place)) and not place.has(_MARK):
        raise FileExistsError(f"{place} holds objects, but no Zarr store; move them away first")


def is_taken(target: Bucket) -> bool:
    """Whether an export would replace something. Raises if that is nothing which it may replace."""
    if target.has("") or _has_metadata(target):
        return True
    _check_unused(target)
    return False


def _beside(target: Bucket, suffix: str) -> str:
    folder, _, name = target.url.rpartition("/")
    return f"{folder}/.{name}.{suffix}"


def _lists_of_file(target: Bucket) -> Bucket:
    """Where the uploads of a file are announced. A store has its lists inside it."""
    return Bucket(_beside(target, "claims"))


def _check_harmless(
    target: Bucket, lists: Bucket, earlier: Announcements, may_harm: Callable[[Write], bool]
) -> None:
    for key, writes in earlier.unended.items():
        if any(map(may_harm, writes)):
            raise FileExistsError(
                f"a program on another machine stopped amid a write to {target}, and may wake; "
                f"once it is gone for good, delete {lists}/{key} and export again"
            )


def _reopen(target: Bucket, slot: BucketSlot) -> None:
    """Stops a rival, and makes its store an unfinished one, which the next export will compare."""
    while (text := slot.read()) is not None and not slot.swap(text, None):
        pass
    if top := target.get(key := zarr_target.key_of("")):
        target.put(_MARK, hashlib.sha256(top[0]).hexdigest().encode())
        target.delete([key])


@contextlib.contextmanager
def claimed(target: Bucket, is_store: bool) -> Iterator[None]:
    """No write may be under way when the block ends."""
    slot = target.slot(STORE_CLAIM) if is_store else BucketSlot(_beside(target, "claim"))
    with Claim(slot, "program", target) as claim:
        target.fence, lists = claim.fence, target if is_store else _lists_of_file(target)
        try:
            with announcing(lists, claim):
                target.announced = lists.announced
                yield
            claim.renew()
        finally:
            target.fence, target.announced = contextlib.nullcontext, contextlib.nullcontext
            if claim.may_have_strayed():
                _reopen(target, slot)


def write_netcdf(
    target: Bucket,
    root: Contents,
    arrays: Mapping[str, Outgoing],
    pool: Executor,
    window: int,
    check: Callable[[], None],
) -> Generator[int, None, None]:
    """Raises if an earlier holder's upload could still replace the file."""
    earlier = Announcements(lists := _lists_of_file(target))
    _check_harmless(target, lists, earlier, lambda write: write[1] is None)
    with tempfile.TemporaryDirectory(prefix="upwell-") as work:
        yield from netcdf_target.write(Path(work), root, arrays, pool, window)
        check()
        tag = target.upload("", Path(work, "data"))
    _check_harmless(target, lists, earlier, lambda write: write[1] == tag)  # The same bytes.
    earlier.forget()


def _clear(place: Bucket) -> None:
    """Leaves only a mark. Metadata goes first, so that no reader takes lost chunks for fill."""
    place.put(_MARK, b"")
    keys = set(_contents(place)) - {_MARK}
    names = {*METADATA_FILES, ".zmetadata"}
    for first in (keys & names, {key for key in keys if key.rpartition("/")[2] in names}):
        place.delete(first & keys)
        keys -= first
    place.delete(keys)


def _check_out_of_reach(target: Bucket, earlier: Announcements, documents: Collection[str]) -> None:
    """Raises unless no late request could change the store, once it has these documents."""

    def may_harm(write: Write) -> bool:
        key, tag = write
        if tag is None:
            return key != _MARK and (key in documents or target.has(key))
        is_document = key.rpartition("/")[2] in METADATA_FILES
        return key != _MARK and key not in documents and (is_document or target.tag(key) == tag)

    _check_harmless(target, target, earlier, may_harm)


def write_zarr(
    target: Bucket,
    root: Contents,
    arrays: Mapping[str, Outgoing],
    pool: Executor,
    window: int,
    check: Callable[[], None],
) -> Generator[int, None, None]:
    """The cells that are to replace a store are gathered beside it, and then copied by S3.
    `check` raises if the store may not be replaced."""
    layout, beside = zarr_target.Layout(root, arrays), Bucket(_beside(target, "partial"))
    earlier = Announcements(target)
    # Of the writes beside the store, a later export need only know that there were some.
    beside.fence, beside.announced = target.fence, lambda _: target.announced([(_MARK, "")])
    place = beside if _has_metadata(target) else target
    _check_unused(place)
    mark = place.get(_MARK)
    if not (resumed := mark is not None and mark[0] == layout.digest.encode()):
        _clear(place)
        place.put(_MARK, layout.digest.encode())
    yield from layout.copy_cells(place.root, resumed, pool, window)
    if place is beside:
        check()
        _clear(target)
        chunks = ((key, target) for key in beside.listed() if key != _MARK)
        yield from (0 for _ in in_order(pool, beside.copy, chunks, window))
    if beside.has(_MARK):  # A late copy then finds nothing.
        _clear(beside)
        beside.delete([_MARK])
    if earlier.unended:  # Whatever has landed by the first check is undone before the second.
        documents = {*map(zarr_target.key_of, layout.documents)}
        _check_out_of_reach(target, earlier, documents)
        yield from (0 for _ in layout.copy_cells(target.root, True, pool, window))
        _check_out_of_reach(target, earlier, documents)
    for batch in zarr_target.inner_first(layout.documents):
        list(pool.map(target.put, batch, batch.values()))
    earlier.forget()
    target.delete([_MARK])
