"""`import_files`: copies netCDF, GRIB, Zarr or Icechunk into a cluster."""

import functools
import hashlib
import itertools
import math
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from concurrent.futures import Executor, ThreadPoolExecutor
from importlib.metadata import version
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from upwell import _native
from upwell._array import Array
from upwell._blocks import BLOCK_BYTES, Box, all_fill, boxes, grown, in_order, shape_of_box
from upwell._catalog import Contents
from upwell._cluster import Cluster
from upwell._commit import Draft, commit
from upwell._files import appending, grib_source, netcdf_source, ranks, series, zarr_source
from upwell._files.finding import StrPath, expand, is_grib, is_repository, is_store
from upwell._files.progress import progress_bar
from upwell._files.source import Cells, Source
from upwell._files.workers import processes
from upwell._interrupts import threads
from upwell._schema import MAX_ALIGNED_BYTES, aligned_block, array_specs, group_attributes
from upwell._session import Session
from upwell._staging import Staging

if TYPE_CHECKING:
    from upwell._files.repositories import NewestCommit

SAVE_EVERY_S = 1.0
BLOCKS_PER_TASK = 3
DEFAULT_WORKERS = min(8, 2 * _native.usable_cores())


def _fingerprint(files: list[str], settings: object) -> str:
    """Changes when any file does, so that an import never resumes over other data."""
    hashed = hashlib.sha256(repr(settings).encode())
    for file in files:
        for path in [Path(file), *sorted(Path(file).rglob("*"))]:
            stat = path.stat()
            hashed.update(repr((str(path), stat.st_size, stat.st_mtime_ns, stat.st_ino)).encode())
    return hashed.hexdigest()


def _plan_digest(fingerprint: str, specs: Mapping[str, _native.ArraySpec]) -> str:
    """Half-done work is resumed only by the same release, into the same arrays. Another may convert
    the cells, or count the blocks, in another way."""
    arrays = [
        (path, s.shape, s.dims, s.dtype, s.chunks, s.fill_value, sorted(s.attributes.items()))
        for path, s in specs.items()
    ]
    return hashlib.sha256(repr((fingerprint, version("upwell"), arrays)).encode()).hexdigest()


def _scan(file: str, skip: Collection[str]) -> Source:
    scan = zarr_source.scan if is_store(Path(file)) else netcdf_source.scan
    return scan(file, skip)


def _are_all(files: list[str], kind: str, is_so: Callable[[str], bool]) -> bool:
    others = [*itertools.filterfalse(is_so, files)]
    if 0 < len(others) < len(files):
        raise ValueError(f"{others[0]} is not {kind}, but other sources are; import them apart")
    return not others


def _newest_commits(files: list[str]) -> "list[NewestCommit]":
    """Empty unless they are Icechunk repositories."""
    if not _are_all(files, "Icechunk", is_repository):
        return []
    from upwell._files.repositories import NewestCommit

    return [*map(NewestCommit, files)]


def _scan_all(
    pool: Executor,
    files: list[str],
    skip: list[str],
    dim: str | None,
    append: bool,
    stored: Contents | None,
    session: Session,
) -> list[Source]:
    """`stored` is the dataset to append to, if it exists."""
    if not _are_all(files, "GRIB", lambda file: is_grib(Path(file))):
        return ranks.assembled(pool, list(pool.map(_scan, files, itertools.repeat(skip))))
    dim = dim or (stored.steps_dim() if stored else None)
    source = grib_source.scan(pool, files, skip, dim, stored.open(session) if stored else {})
    if append and not source.schema.unlimited:
        raise ValueError(
            f"{files[0]} has one time, so say what grows: --dim step, time or valid_time"
        )
    return [source]


def _read(cells: Cells, box: Box, array: Array) -> tuple[Array, Box, NDArray[Any]]:
    block = np.asarray(cells.read(box), array.dtype, order="C")
    if block.shape != shape_of_box(box):
        raise OSError(f"{cells.parts[0].file} changed while it was read; import it again")
    return array, box, block


def _write(attempt: str, array: Array, box: Box, block: NDArray[Any]) -> int:
    """Fails once another run has taken the arrays over, since it renames the group `attempt`."""

    def build(draft: Draft) -> None:
        draft.edits.set_attributes(0, attempt, {}, [])
        draft.write(draft.info(array._native), box, block)

    if not all_fill(block, array.fill_value):
        commit(array._session, build)
    return block.nbytes


def _copy(attempt: str, *blocks: tuple[Cells, Box, Array]) -> list[int]:
    """Reads each block while those before it are being written. Returns their sizes."""
    write = functools.partial(_write, attempt)
    with ThreadPoolExecutor(BLOCKS_PER_TASK) as writers:
        return list(in_order(writers, write, itertools.starmap(_read, blocks), BLOCKS_PER_TASK))


def _blocks(source: Source, specs: Mapping[str, _native.ArraySpec]) -> Iterator[tuple[str, Box]]:
    for path, variable in source.schema.variables.items():
        chunks, cell_bytes = specs[path].chunks[: len(variable.shape)], variable.dtype.itemsize
        unit = aligned_block(variable, chunks)
        if math.prod(unit) * cell_bytes > MAX_ALIGNED_BYTES:
            unit = grown(chunks, unit, cell_bytes, MAX_ALIGNED_BYTES)
        for box in boxes(variable.shape, grown(unit, variable.shape, cell_bytes, BLOCK_BYTES)):
            yield path, box


def import_files(
    sources: StrPath | Iterable[StrPath],
    cluster: Cluster,
    name: str,
    *,
    replace: bool = False,
    append: bool = False,
    dim: str | None = None,
    keep_order: bool = False,
    skip: Collection[str] = (),
    chunks: Mapping[str, int] | None = None,
    workers: int = DEFAULT_WORKERS,
    progress: bool | None = None,
) -> Any:
    """Imports netCDF, GRIB, Zarr or Icechunk, and returns the new group or array.

    Several files are joined along `dim`, by default their time, in the order of their labels unless
    `keep_order`. `skip` leaves variables out. `name` appears only once all is copied. After a
    failure, the same call goes on where this one stopped.

    With `append`, the files' steps are added to `name` in one commit, if it exists.
    """
    files = expand(sources)
    skip = [skip] if isinstance(skip, str) else sorted(skip)
    if append and replace:
        raise ValueError("an import either appends or replaces; pass only one of them")
    settings: tuple[Any, ...] = (dim, keep_order, skip, chunks, BLOCK_BYTES)
    if commits := _newest_commits(files):
        files, settings = [], (*settings, *(own.name for own in commits))
    fingerprint = _fingerprint(files, settings)

    def check_files() -> None:
        if _fingerprint(files, settings) != fingerprint:
            raise OSError("the files changed while they were read; import them again")

    session, staging = cluster._session, None
    session.writer()
    if not (append and name in cluster):
        staging = Staging(session, name, replace=replace, remedy="pass --replace or --append")
    with (threads if commits else processes)(workers) as pool:  # Icechunk does not survive a fork.
        stored = None if staging else Contents.fetch(session, name)
        scanned = [own.scan(skip) for own in commits]
        scanned = scanned or _scan_all(pool, files, skip, dim, append, stored, session)
        if staging is None:
            with progress_bar(name, None, progress) as bar:
                steps = appending.Append(session, name, pool, 2 * workers, check_files, bar.update)
                steps.run(scanned, dim, not keep_order)
            return cluster[name]
        source = series.combine(pool, scanned, dim, sort=not keep_order)
        specs = array_specs(source.schema, chunks, dim if source.schema.has(dim) else None)
        groups = group_attributes(source.schema, dim if append else None, dim)
        sizes = (math.prod(v.shape) * v.dtype.itemsize for v in source.schema.variables.values())
        plan = _plan_digest(fingerprint, specs)
        with staging.attempt(resumable=True), progress_bar(name, sum(sizes), progress) as bar:
            if (saved := staging.resume(plan)) is None:
                staging.create(groups, specs)
            done, done_bytes = saved or (0, 0)
            bar.update(done_bytes)
            arrays = staging.arrays(specs)
            blocks = (
                (source.cells[path].within(box), box, arrays[path])
                for path, box in itertools.islice(_blocks(source, specs), done, None)
            )
            save_at = 0.0
            tasks = iter(lambda: tuple(itertools.islice(blocks, BLOCKS_PER_TASK)), ())
            copy = functools.partial(_copy, staging.hidden_name.rpartition("/")[0])
            for copied in in_order(pool, copy, tasks, 4 * workers):
                done, done_bytes = done + len(copied), done_bytes + sum(copied)
                bar.update(sum(copied))
                if time.monotonic() >= save_at:
                    staging.save(plan, (done, done_bytes))
                    save_at = time.monotonic() + SAVE_EVERY_S
            check_files()
            staging.finish()
    return cluster[name]
