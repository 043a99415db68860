"""Exports to S3, which cannot rename. A store there opens once its metadata is put, at the end."""

import contextlib
import hashlib
import re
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
_INDICES = re.compile(r"(/[0-9]+)*$")  # Of a chunk, at the end of its key.


def _has_metadata(place: Bucket) -> bool:
    return any(map(place.has, METADATA_FILES))


def _contents(place: Bucket) -> Iterator[str]:
    return (key for key in place.listed() if key and not key.startswith(STORE_CLAIM))


def _in_use(place: Bucket) -> FileExistsError:
    return FileExistsError(f"{place} holds objects, but no Zarr store; move them away first")


def _check_unused(place: Bucket) -> None:
    if any(_contents(place)) and not place.has(_MARK):
        raise _in_use(place)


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
        conditions = {tag for writes in earlier.unended.values() for _, tag in writes}
        while target.upload("", file := Path(work, "data")) in conditions:
            # A late put rests on these very bytes. Readers ignore any past the file's own end.
            with file.open("ab") as longer:
                longer.write(b"\0")
    earlier.forget()


def _clear(place: Bucket) -> None:
    """Leaves only a mark. Metadata goes first, so that no reader takes lost chunks for fill."""
    place.put(_MARK, b"")
    keys = {*_contents(place), *filter(place.has, METADATA_FILES)} - {_MARK}
    names = {*METADATA_FILES, ".zmetadata"}
    for first in (keys & names, {key for key in keys if key.rpartition("/")[2] in names}):
        place.delete(first & keys)
        keys -= first
    place.delete(keys)


def _begin(place: Bucket, digest: bytes) -> bool:
    """Marks it as an unfinished export, and gives whether it was one of that layout. Only a mark
    that is there lets it delete anything."""
    if (mark := place.get(_MARK)) and mark[0] == digest:
        return True
    if mark:
        _clear(place)
    elif any(_contents(place)):
        raise _in_use(place)
    place.put(_MARK, digest)
    return False


def _check_whole(place: Bucket, chunks: Mapping[str, int], documents: Collection[str]) -> None:
    """Raises unless it is seen to hold each of the chunks, with its size. Deletes any other, which
    an earlier listing or read has overlooked."""
    sizes = dict(place.sizes())
    for key, size_bytes in chunks.items():
        if sizes.pop(key, None) != size_bytes and not place.has_size(key, size_bytes):
            raise OSError(f"{place} has not kept {key}; run the command again")
    folders = {f"{key.removesuffix('zarr.json')}c" for key in documents}
    place.delete(key for key in sizes if _INDICES.sub("", key) in folders)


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
    documents = {*map(zarr_target.key_of, layout.documents)}
    place.chunk_sizes = chunks = dict[str, int]()
    yield from layout.copy_cells(place.root, _begin(place, layout.digest.encode()), pool, window)
    _check_whole(place, chunks, documents)
    if place is beside:
        check()
        _clear(target)
        yield from (0 for _ in in_order(pool, beside.copy, ((k, target) for k in chunks), window))
        _check_whole(target, chunks, documents)
    if beside.has(_MARK):  # A late copy then finds nothing.
        _clear(beside)
        beside.delete([_MARK])
    if earlier.unended:  # Whatever has landed by the first check is undone before the second.
        _check_out_of_reach(target, earlier, documents)
        yield from (0 for _ in layout.copy_cells(target.root, True, pool, window))
        _check_out_of_reach(target, earlier, documents)
    for batch in zarr_target.inner_first(layout.documents):
        list(pool.map(target.put, batch, batch.values()))
    earlier.forget()
    target.delete([_MARK])
