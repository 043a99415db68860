"""`attach_files`: makes a dataset of netCDF files or Zarr stores, which stay where they are."""

import contextlib
import functools
import warnings
from collections.abc import Collection, Iterable, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from dataclasses import replace as replaced
from typing import Any

import numpy as np

from upwell import _native
from upwell._array import Array
from upwell._catalog import Contents
from upwell._cluster import Cluster
from upwell._commit import Draft, after_commit, commit
from upwell._files import in_place, overwrites, remote
from upwell._files.finding import StrPath, expand
from upwell._files.labels import label_variables
from upwell._files.progress import progress_bar
from upwell._files.remote import RemotePath
from upwell._files.scans import SavedScans, scan_all
from upwell._files.source import Cells, Source, read_each
from upwell._group import Group
from upwell._interrupts import threads as interruptible_threads
from upwell._schema import Variable, array_specs, group_attributes
from upwell._session import Session
from upwell._staging import Staging
from upwell.errors import DataLoss, Error

DEFAULT_WORKERS = min(32, 2 * _native.usable_cores())
MAX_ARRAYS_AT_ONCE = 32


def _pinned(session: Session, paths: Sequence[str]) -> list[RemotePath]:
    files = [
        RemotePath(session, *pair)
        for pair in zip(paths, remote.entries(session, paths), strict=True)
    ]
    for file in files:
        if not file.exists():
            raise FileNotFoundError(f"the nodes see no {file}; mount it on them, or import it")
        if file.is_file() and file.suffix.lower() == ".zip":
            raise in_place.refusal(file.path, "", "is a zip file, which the nodes cannot read")
    return files


def _stores_to_follow(session: Session, name: str) -> list[RemotePath]:
    from upwell._files import appending, following

    infos = appending.infos_by_path(Contents.fetch(session, name))
    stores = _pinned(session, sorted(following.last_stores(session, infos)))
    if not stores or not all(store.is_dir() for store in stores):
        raise ValueError(f"{name!r} does not end with a Zarr store; name the files to append")
    return stores


def _check_unchanged(session: Session, files: Sequence[RemotePath]) -> None:
    """The nodes would notice later, but not in the labels that were copied."""
    for file, now in zip(files, remote.entries(session, list(map(str, files))), strict=True):
        if file.is_file() and now.pin != file.entry.pin:
            raise OSError(f"{file} changed while it was scanned; attach it again")


def _pool(files: Sequence[RemotePath], count: int) -> contextlib.AbstractContextManager[Executor]:
    if all(file.is_dir() for file in files):
        return ThreadPoolExecutor(count)
    from upwell._files import netcdf_stored, workers  # noqa: F401  It loads once, before the fork.

    return workers.processes(count)


def _read_whole(pool: Executor, variable: Variable, cells: Cells) -> Any:
    whole = tuple(slice(0, length) for length in variable.shape)
    if (axis := cells.axis) is None:
        return read_each(pool, [cells], [whole])[0]
    parts = [part for part in cells.parts if part.stop > part.start]
    boxes = [(*whole[:axis], slice(p.start, p.stop), *whole[axis + 1 :]) for p in parts]
    return np.concatenate(read_each(pool, [Cells([p], axis) for p in parts], boxes), axis)


def _attach(session: Session, array: Array, axis: int, parts: list[_native.SourcePart]) -> None:
    edit = session.writer().prepare_source(array._native.info().id, axis, parts)
    commit(session, lambda draft: draft.edits.attach(edit))


def _create(
    session: Session,
    staging: Staging,
    pool: Executor,
    source: Source,
    dim: str | None,
    append: bool,
) -> None:
    schema, labels = source.schema, label_variables(source.schema)
    time_dims = schema.time_dims()
    attached = {
        path: in_place.in_own_chunks(variable, source.cells[path], time_dims)
        for path, variable in schema.variables.items()
        if in_place.is_attachable(path, variable, source.cells[path], path in labels)
    }
    empty = {  # Steps that are attached later must fit their chunks.
        path: replaced(variable, asked_chunks=stored.chunks)
        for path, variable in schema.variables.items()
        if 0 in variable.shape and (stored := source.cells[path].parts[0].stored) and stored.chunks
    }
    variables = schema.variables | empty | attached
    specs = array_specs(
        replaced(schema, variables=variables), None, dim if schema.has(dim) else None
    )
    for path in attached:
        specs[path].attached = True
    groups = group_attributes(schema, dim if append else None, dim)
    staging.create({at: own | overwrites.ATTACHED_NOTE for at, own in groups.items()}, specs)

    def fill(path: str, array: Array) -> None:
        variable, cells, spec = schema.variables[path], source.cells[path], specs[path]
        if path in attached:  # Later steps can be attached only along the same axis.
            axis = spec.dims.index(dim if dim in spec.dims else spec.order)
            is_static = bool(time_dims) and not {*time_dims, dim} & {*spec.dims}
            parts = in_place.native_parts(variable, cells, is_static=is_static)
            _attach(session, array, axis if cells.axis is None else cells.axis, parts)
        elif all(variable.shape):
            array._copy_in(..., np.asarray(_read_whole(pool, variable, cells), array.dtype))

    with ThreadPoolExecutor(MAX_ARRAYS_AT_ONCE) as threads:
        arrays = staging.arrays(specs)
        list(threads.map(fill, arrays, arrays.values()))


def _attached_ends(session: Session, name: str) -> dict[int, int]:
    """How far each array's files reach, by its id."""
    return {info.id: info.source.stop for info in session.list(name).arrays if info.source}


def _take_checksums(
    session: Session,
    name: str,
    known: dict[int, int],
    progress: bool | None,
    tolerated: type[Error],
) -> None:
    """Of what lies past the `known` ends. A damaged file must not keep all the others out, and
    they get their checksums all the same, so a `tolerated` error only warns."""

    def take(array: int) -> None:
        try:
            session.client.checksum_source(array, known.get(array, 0))
        except tolerated as error:
            problem = f"the dataset lacks some checksums ({error}); --refresh takes them"
            warnings.warn(problem, stacklevel=1)

    new = [id_ for id_, end in _attached_ends(session, name).items() if end > known.get(id_, 0)]
    with (
        progress_bar("checksums", len(new), progress, "array") as bar,
        interruptible_threads(MAX_ARRAYS_AT_ONCE) as pool,
    ):
        for _ in pool.map(take, new):
            bar.update(1)


def attach_files(
    sources: StrPath | Iterable[StrPath],
    cluster: Cluster,
    name: str,
    *,
    replace: bool = False,
    discard_writes: bool = False,
    append: bool = False,
    finished: bool = False,
    dim: str | None = None,
    keep_order: bool = False,
    skip: Collection[str] = (),
    workers: int = DEFAULT_WORKERS,
    progress: bool | None = None,
) -> Any:
    """Gives the group or array that `import_files` would, but the nodes read its cells from the
    sources, which must lie in a place that their setting `sources` lists, and must not change.

    The options are those of `import_files`. Raises ValueError, and changes nothing, for what the
    nodes cannot read exactly. After a failure, the same call scans only the files that are left.

    `append` with no sources, as in `[]`, adds the steps that the dataset's Zarr store has gained.
    It refuses steps with any missing cell, unless `finished` says that their writer has ended.
    A new store needs `finished` only if its last step lacks a chunk that its first has.
    `replace` refuses an attached dataset that has been written or edited, unless `discard_writes`.
    Before the new cells show, the nodes read them once for their checksums.
    """
    if append and replace:
        raise ValueError("an attach either appends or replaces; pass only one of them")
    session, skip = cluster._session, [skip] if isinstance(skip, str) else sorted(skip)
    session.writer()
    if append and not sources:
        files = _stores_to_follow(session, name)
    else:
        files = _pinned(session, expand(sources, session))
    staging = None
    if not (append and name in cluster):
        staging = Staging(session, name, replace=replace, remedy="pass --replace or --append")

    def check_replaceable(draft: Draft) -> None:
        if replace and not discard_writes:
            overwrites.check_replaceable(session, name, draft)

    check_replaceable(Draft(0))
    known = {} if staging else _attached_ends(session, name)
    workers, check = min(workers, len(files)), functools.partial(_check_unchanged, session, files)
    identity = session.endpoint.address, session.endpoint.credentials, name, skip, dim
    with SavedScans(*identity) as saved, _pool(files, workers) as pool:
        with progress_bar(name, len(files), progress, "file") as bar:
            scanned = scan_all((pool, workers), files, skip, dim, saved, bar)
        if staging is None:
            from upwell._files.appending_in_place import AppendInPlace

            appender = AppendInPlace(session, name, pool, 2 * workers, check, finished=finished)
            appender.run(scanned, dim, not keep_order)
            # Some are left only if the source was very slow. The steps stand already.
            with after_commit(f"{name!r} has its new steps"):
                _take_checksums(session, name, known, progress, Error)
        else:
            if not finished:
                in_place.check_ended(session, scanned)
            source = scanned[0]
            if len(scanned) > 1:
                from upwell._files import ranks, series  # One store needs none of their libraries.

                ranks.check_one_rank(scanned, {})
                source = series.combine(pool, scanned, dim, sort=not keep_order)
            with staging.attempt(resumable=False):
                _create(session, staging, pool, source, dim, append)
                check()
                _take_checksums(session, staging.hidden_name, {}, progress, DataLoss)
                watch = functools.partial(overwrites.watch, session, staging.hidden_name)
                staging.finish(first=check_replaceable, last=watch)
    return cluster[name]


def refresh_files(attached: Array | Group, *, trust_times: bool = False) -> None:
    """Compares the attached files with how they were attached, and takes the checksums that the
    nodes still lack. Raises DataLoss, which names a file, if a read would.

    `trust_times` vouches that the files which have no checksum yet still have their cells, if they
    have their old size and modification time. It reads nothing.
    """
    session = attached._session
    infos = session.list(attached._ref, missing_ok=False).arrays
    if not (ids := [info.id for info in infos if info.source]):
        raise ValueError(f"no files are attached to {attached.name!r}")
    with ThreadPoolExecutor(MAX_ARRAYS_AT_ONCE) as threads:
        edits = list(threads.map(session.writer().prepare_refresh, ids, [trust_times] * len(ids)))
    for edit in (edit for edit in edits if edit.start < edit.stop):
        (renewal := _native.Transaction()).attach(edit)
        session.writer().commit(renewal)
