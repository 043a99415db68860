"""`export_files`: copies an array or a group to a Zarr store or a netCDF file."""

import contextlib
import os
from collections.abc import Callable, Generator, Mapping
from pathlib import Path
from typing import Any

from upwell import _ragged
from upwell._array import Array
from upwell._catalog import Contents, join
from upwell._dates import as_dates, as_steps
from upwell._files import netcdf_target, placing, remote, zarr_target
from upwell._files.finding import has_metadata
from upwell._files.gathering import gathered, note_hidden_coordinates
from upwell._files.outgoing import Outgoing, standing
from upwell._files.progress import progress_bar
from upwell._files.sparing import Guard
from upwell._group import Group
from upwell._interrupts import threads
from upwell._runs import ShownRun, shown_runs
from upwell._session import Session
from upwell._views.posing import posing

DEFAULT_WORKERS = 8
_Writer = Callable[[Contents, Mapping[str, Outgoing], int, Any], None]


def _check_may_replace(target: object, replace: bool) -> None:
    if not replace:
        raise FileExistsError(f"{target} exists already; pick another name, or pass --replace")


def _check_path(target: Path, source: Array | Group, replace: bool) -> None:
    if not placing.is_there(target):
        return
    _check_may_replace(target, replace)
    if target.is_dir() and not has_metadata(target) and any(target.iterdir()):
        raise FileExistsError(f"{target} is a directory, but no Zarr store; move it away first")
    Guard(source._session, str(target)).check_removable(placing.files_below(target))


def _to_path(path: Path, source: Array | Group, replace: bool) -> _Writer:
    if not path.parent.is_dir():
        raise FileNotFoundError(f"there is no directory {path.parent}")
    _check_path(path, source, replace)
    with placing.without_mirror(path):  # It refuses before any work is done.
        pass
    write = zarr_target.write if path.suffix.lower() == ".zarr" else netcdf_target.write

    def run(root: Contents, arrays: Mapping[str, Outgoing], workers: int, bar: Any) -> None:
        with placing.workplace(path) as (work, claim), threads(workers) as pool:
            _count(write(work, root, arrays, pool, 2 * workers), bar)
            placing.sync_tree(work / "data", pool, 2 * workers)
            was_vacant = placing.is_vacant(path)
            with placing.without_mirror(path):
                _check_path(path, source, replace)
                claim.renew()
                placing.put_in_place(work / "data", path, was_vacant)

    return run


def _to_bucket(url: str, source: Array | Group, replace: bool) -> _Writer:
    from upwell._files import bucket, bucket_target

    if not (target := bucket.Bucket(url)).prefix:
        raise ValueError(f"{url} is a whole bucket; add a name, as in {target}/ocean.zarr")

    def check() -> None:
        if bucket_target.is_taken(target):
            _check_may_replace(target, replace)
            Guard(source._session, str(target)).check_removable(target.listed())

    with target.errors():
        check()
    is_zarr = target.url.lower().endswith(".zarr")
    write = bucket_target.write_zarr if is_zarr else bucket_target.write_netcdf

    def run(root: Contents, arrays: Mapping[str, Outgoing], workers: int, bar: Any) -> None:
        with target.errors(), bucket_target.claimed(target, is_zarr), threads(workers) as pool:
            check()
            _count(write(target, root, arrays, pool, 2 * workers, check), bar)

    return run


def _count(writing: Generator[int, None, None], bar: Any) -> None:
    with contextlib.closing(writing):
        for size in writing:
            bar.update(size)


def _cuts(session: Session, root: Contents, dim: str, span: slice) -> dict[str, slice]:
    """The indices for each group that has `dim`. Each goes by its own dates, or those above it."""
    sizes = {at: n for at, group in root.walk() if (n := group.sizes().get(dim)) is not None}
    if not sizes:
        raise ValueError(f"{root.name!r} has no dimension {dim!r}")
    cuts = {}
    dated: dict[str, int | None] = {}  # The length of the coordinate that each group has or sees.
    for at, group in root.walk():
        above = dated.get(at.rpartition("/")[0])
        dated[at] = sizes.get(at) if dim in group.arrays else above
        if at in sizes:
            if as_dates(span) and dated[at] not in (None, sizes[at]):
                raise ValueError(f"{group.name!r} has no dates of its own along {dim!r}")
            cuts[at] = as_steps(session, group.ref, dim, span)
    if not any(range(sizes[at])[cut] for at, cut in cuts.items()):
        if as_dates(span):
            raise ValueError(f"no step of {root.name!r} has those dates along {dim!r}")
        if length := max(sizes.values()):
            raise ValueError(
                f"{dim!r} has the length {length}, so those indices select nothing; to select "
                "dates, give at least the month, as in 2030-01"
            )
    return cuts


def _check_standing(
    root: Contents, dim: str, cuts: Mapping[str, slice], runs: Mapping[str, Mapping[str, ShownRun]]
) -> None:
    chosen = {at: range(group.sizes()[dim])[cuts[at]] for at, group in root.walk() if at in cuts}
    if any(chosen.values()) and not any(standing(chosen[at], runs[at].get(dim)) for at in chosen):
        raise ValueError(f"the selected steps of {root.name!r} along {dim!r} are all withdrawn")


def export_files(
    source: Array | Group,
    target: str | os.PathLike[str],
    *,
    replace: bool = False,
    select: Mapping[str, slice] | None = None,
    compress: bool | None = None,
    view: str | None = None,
    workers: int = DEFAULT_WORKERS,
    progress: bool | None = None,
) -> None:
    """Writes one version of `source` to a path or s3:// address ending in .zarr or .nc, exactly.

    The coordinates that it has in the groups above come along, and withdrawn steps are left out.
    `select` cuts it by dimension, with indices or dates.
    `view` is "cube" or "best", for a group's cycles and members as one dataset.
    A netCDF variable is deflated unless it came from a plain netCDF file or
    has no codec; `compress` decides that for all.
    `target` appears only once it is whole. After a failure, the same
    call keeps the blocks that were written and have not changed.
    """
    path, cuts = Path(target).expanduser().absolute(), select or {}
    if (suffix := path.suffix.lower()) not in (".zarr", ".nc", ".nc4"):
        raise ValueError(f"cannot tell the format of {target}; end its name in .zarr or .nc")
    if any(span.step not in (None, 1) for span in cuts.values()):
        raise ValueError("an export selects slices without steps")
    if compress is not None and suffix == ".zarr":
        raise ValueError("compress is for netCDF files; a Zarr store is always compressed")
    if str(target).startswith(remote.BUCKET_SCHEME):
        write = _to_bucket(str(target), source, replace)
    else:
        write = _to_path(path, source, replace)
    with gathered(source) as (session, root):
        note_hidden_coordinates(source._session, root)
        if view is not None:
            session = posing(session, root.ref, view)
            root = Contents.fetch(session, root.name)
        found = {dim: _cuts(session, root, dim, span) for dim, span in cuts.items()}
        runs = shown_runs(root, published=False)
        for dim, spans in found.items():
            _check_standing(root, dim, spans, runs)
            cut = {at: g.sizes()[dim] for at, g in root.walk() if at in spans}
            if any(len(range(length)[spans[at]]) < length for at, length in cut.items()):
                _ragged.check_may_resize(_ragged.outlines_of(root), dim, "select", "export it all")
        arrays = {
            "" if root.lone else join(at, name): Outgoing.of(
                handles[name], info, own, runs[at], compress
            )
            for at, group in root.walk()
            for handles in [group.open(session)]
            for own in [{dim: spans[at] for dim, spans in found.items() if at in spans}]
            for name, info in group.ordered_arrays().items()
        }
        total_bytes = sum(one.nbytes for one in arrays.values())
        with progress_bar(path.name, total_bytes, progress) as bar:
            write(root, arrays, workers, bar)
