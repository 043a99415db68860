"""Lets `xarray.open_dataset` read an array or a group, lazily."""

import contextlib
import inspect
import sys
import warnings
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import numpy as np
import xarray as xr
from xarray.backends import (
    AbstractDataStore,
    BackendEntrypoint,
    H5netcdfBackendEntrypoint,
    NetCDF4BackendEntrypoint,
    PydapBackendEntrypoint,
    ScipyBackendEntrypoint,
    StoreBackendEntrypoint,
)
from xarray.core.indexing import LazilyIndexedArray

from upwell import _attributes, _native
from upwell._array import Array
from upwell._catalog import Contents, join
from upwell._cluster import URL_SCHEME, locate
from upwell._fills import MARKER_KEYS, cf_attrs, has_time_units
from upwell._group import Group
from upwell._guarding import Guard
from upwell._runs import ShownRun, shown_runs
from upwell._session import Session
from upwell._spec import dims_of, shape_of
from upwell._views.clocks import EXACT_ENCODING, EXACT_NOTE, ROUGH_ENCODING, ROUGH_NOTE, Clock
from upwell._views.parts import declares_members
from upwell._xarray import accessor, foresight, hooks, viewing
from upwell._xarray.cells import BlankedCells, FloatCounts, KeptLabels, LazyCells, kept_labels
from upwell._xarray.dates import as_dates
from upwell._xarray.lining_up import lined_up, selection_of
from upwell._xarray.opened_labels import OpenedLabels
from upwell.errors import InvalidArgument, NotFound


def _is_url(source: Any) -> bool:
    return isinstance(source, str) and source.startswith(URL_SCHEME)


accessor.register()


def _withhold_urls(backend: Any) -> None:
    guess = backend.guess_can_open
    backend.guess_can_open = lambda self, source: not _is_url(source) and guess(self, source)


# xarray loads every backend before it guesses, but asks these first, and they claim any URL.
for _backend in (
    NetCDF4BackendEntrypoint,
    H5netcdfBackendEntrypoint,
    PydapBackendEntrypoint,
    ScipyBackendEntrypoint,
):
    _withhold_urls(_backend)


class _Cells(LazyCells):
    """Wherever these arrive, also in dask's scheduler and workers, reads are asked for ahead."""

    def __init__(
        self,
        array: Array,
        shape: tuple[int, ...],
        dtype: np.dtype[Any],
        guard: Guard | None,
        root: str,
    ) -> None:
        super().__init__(array, shape, dtype, guard, root)
        foresight.handles.setdefault(array._token, array)
        hooks.watch_chunking()
        hooks.watch_loading()

    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickled, (self.handle, self.shape, self.dtype, self.guard, self.root)

    def __deepcopy__(self, memo: Any) -> "_Cells":
        return self


def _unpickled(*state: Any) -> _Cells:
    if "dask.array" in sys.modules or "distributed" in sys.modules:
        hooks.join_dask()
    return _Cells(*state)


class _Store(AbstractDataStore):
    def __init__(self, variables: dict[str, xr.Variable], attrs: dict[str, Any]) -> None:
        self._variables, self._attrs = variables, attrs

    def get_attrs(self) -> dict[str, Any]:
        return self._attrs

    def get_variables(self) -> dict[str, xr.Variable]:
        return self._variables


def _dims(name: str, spec: _native.ArraySpec, sizes: dict[str, int]) -> list[str]:
    """A file's variable may have one dimension twice, which an array cannot."""
    dims, noted = dims_of(spec), _attributes.note(spec.attributes, "dims", [])
    if None not in noted and len(set(noted)) < len(noted):
        dims = noted
    return [  # Only default names, such as dim_0, can have two lengths.
        dim if sizes.setdefault(dim, length) == length else f"{name}_{dim}"
        for dim, length in zip(dims, shape_of(spec), strict=True)
    ]


def _readable(runs: dict[str, ShownRun]) -> dict[str, Any]:
    """Selects the steps that are published and not dropped."""
    return {dim: selection_of(run.readable) for dim, run in runs.items()}


def _as_xarray_reads(attrs: dict[str, dict[str, Any]]) -> dict[str, dict[str, Any]]:
    """The bounds of a time take the units and calendar that they lack. A climatology does not."""
    result = dict(attrs)
    for own in attrs.values():
        if has_time_units(own) and (bounds := str(own.get("bounds"))) in attrs:
            result[bounds] = {k: own[k] for k in ("units", "calendar") if k in own} | attrs[bounds]
    return result


def _maskable(attrs: dict[str, Any], options: dict[str, Any]) -> dict[str, Any]:
    """Without an offset, xarray unpacks to the scale's type, and an integer cannot hold NaN."""
    if (
        options.get("mask_and_scale") is not False
        and isinstance(attrs.get("scale_factor"), int | np.integer)
        and "add_offset" not in attrs
        and attrs.keys() & MARKER_KEYS
    ):
        return attrs | {"scale_factor": float(attrs["scale_factor"])}
    return attrs


def _decode(
    session: Session,
    contents: Contents,
    steps: dict[str, Any],
    labels: OpenedLabels,
    **options: Any,
) -> xr.Dataset:
    arrays, variables, lazies = contents.open(session), {}, {}
    specs = {name: info.spec for name, info in contents.ordered_arrays().items()}
    attrs = {name: _maskable(cf_attrs(spec), options) for name, spec in specs.items()}
    dated, sizes = _as_xarray_reads(attrs), dict[str, int]()
    for name, spec in specs.items():
        array, info, dims = arrays[name], contents.arrays[name], _dims(name, spec, sizes)
        dtype = np.dtype(object) if _attributes.note(spec.attributes, "text") else array.dtype
        cells: LazyCells = _Cells(array, shape_of(spec), dtype, None, labels.root)
        kept = labels.cells.get(info.id)
        is_stale = any(dim in steps for dim in _native.stale_steps(info))
        if dims == [name] and info.dropped:
            cells = KeptLabels(array, kept_labels(array, info, dtype, kept))
        elif _native.unmarked_gaps(info) or (is_stale and _native.unpacks_its_fill(spec)):
            cells = FloatCounts(cells, info, attrs[name], hides_outdated=is_stale)
            attrs[name] = cells.attrs
        elif is_stale:
            cells = BlankedCells(cells, info)
        elif dims == [name] and kept is not None:
            cells = KeptLabels(array, np.asarray(kept, dtype))
        lazies[name] = cells
        encoding: dict[str, Any] = {"preferred_chunks": dict(zip(dims, array.chunks, strict=True))}
        note, exact = (_attributes.note(spec.attributes, key) for key in (ROUGH_NOTE, EXACT_NOTE))
        if (note is not None or exact) and (clock := Clock.of(dated[name], array.dtype)):
            encoding[ROUGH_ENCODING] = clock.noted(note).rough
            encoding |= {EXACT_ENCODING: clock.moved(exact, 1)} if exact else {}
        variable = xr.Variable(dims, LazilyIndexedArray(cells), attrs[name], encoding)
        if has_time_units(dated[name]) and dtype.kind in "iuf":
            variable = as_dates(name, variable, cells, dated[name], options)
        variables[name] = variable.isel(steps, missing_dims="ignore") if steps else variable
    store = _Store(variables, _attributes.decode(contents.attributes))
    dataset = StoreBackendEntrypoint().open_dataset(store, **options)
    for name, guard in labels.guards(contents, steps).items():
        lazies[name].guard = guard  # Only now, so that a change fails reads and not the opening.
    dataset.set_close(accessor.Opened(arrays.values()))
    return dataset


def dataset_of(
    session: Session, group: Contents, steps: dict[str, Any], **options: Any
) -> xr.Dataset:
    """`steps` selects by dimension, and `options` are xarray's for decoding."""
    labels = OpenedLabels(session, replace(group, groups={}))
    return _decode(session, group, steps, labels, **options)


class _NoSuchDataset(NotFound, FileNotFoundError):
    """Programs that were written for xarray's other backends catch the second."""


def _locate(source: Any, options: dict[str, Any]) -> tuple[Session, str]:
    """Takes the options that it uses out of `options`."""
    session, name = locate(source, options.pop("credentials", None))
    if inner := (options.pop("group", None) or "").strip("/"):
        name = join(name, inner)
    if (snapshot := options.pop("snapshot", None)) is not None:
        session = session.at(snapshot)
    return session, name


@contextlib.contextmanager
def _as_for_files() -> Iterator[None]:
    try:
        yield
    except NotFound as error:
        raise _NoSuchDataset(*error.args) from None


def _check_is_no_forecast(root: Contents, dataset: xr.Dataset) -> None:
    """Its variables lie further down, and an empty dataset would look like lost data."""
    declared = _native.declarations_in(root.attributes)
    parts = "cycles" if declared.cycles else "members" if declares_members(root) else None
    inner = [name for name in root.groups if not name.startswith(".")]
    if not (parts or inner) or root.arrays.keys() - dataset.coords.keys():
        return
    views = "view='cube' or view='best'" if declared.cycles else "view='cube'"
    advice = (
        f"{root.name!r} has no variables of its own, only {parts or 'inner groups'}; open one of "
        "them, or all with xarray.open_datatree, or join them with "
        + (views if parts else "view='cube' after set_cycles or set_members")
    )
    if parts and not root.arrays:
        raise InvalidArgument(advice)
    if parts or not root.arrays:
        warnings.warn(advice, stacklevel=4)


def _fetch(
    source: Any, options: dict[str, Any]
) -> tuple[Session, Contents, dict[str, dict[str, ShownRun]]]:
    """Takes Upwell's own options out of `options`. Also gives the steps to show of each group."""
    for option in ("view", *viewing.CHOICES):
        if options.pop(option, None) is not None:
            raise TypeError(f"{option}= is only for xarray.open_dataset with view='cube' or 'best'")
    session, name = _locate(source, options)
    with _as_for_files():
        root = Contents.fetch(session, name)
    published = options.pop("published", False)
    return session, root, shown_runs(root, published=True) if published else {}


def _open_groups(
    session: Session, root: Contents, runs: dict[str, dict[str, ShownRun]], options: dict[str, Any]
) -> dict[str, xr.Dataset]:
    labels = OpenedLabels(session, root)
    return {
        f"/{path}": _decode(session, group, _readable(runs.get(path, {})), labels, **options)
        for path, group in root.walk()
    }


class UpwellBackend(BackendEntrypoint):
    """Opens upwell://HOST:PORT/NAME or a handle, at its present shape. Cells are read on demand."""

    description = "Open arrays and groups of an Upwell cluster"
    supports_groups = True
    # xarray switches these off for `decode_cf=False`.
    open_dataset_parameters = tuple(
        inspect.signature(StoreBackendEntrypoint().open_dataset).parameters
    )

    def guess_can_open(self, filename_or_obj: Any) -> bool:
        return _is_url(filename_or_obj) or isinstance(filename_or_obj, Array | Group)

    def open_dataset(self, filename_or_obj: Any, **options: Any) -> xr.Dataset:
        """Takes xarray's options, and `snapshot`, `group`, `credentials` and `published`, which
        shows only the steps that are published and not dropped. `view` joins a group's cycles and
        members, of which `cycles`, `members` and `inner` choose some. See docs/views.md."""
        if options.get("view") is not None:
            with _as_for_files():
                view = viewing.open_asked(*_locate(filename_or_obj, options), options)
            store = _Store(viewing.variables_of(view, options), view.attrs)
            dataset = StoreBackendEntrypoint().open_dataset(store, **options)
            dataset.set_close(accessor.Opened([view.source]))
            return dataset
        session, root, runs = _fetch(filename_or_obj, options)
        dataset = dataset_of(session, root, _readable(runs.get("", {})), **options)
        _check_is_no_forecast(root, dataset)
        return dataset

    def open_groups_as_dict(self, filename_or_obj: Any, **options: Any) -> dict[str, xr.Dataset]:
        return _open_groups(*_fetch(filename_or_obj, options), options)

    def open_datatree(self, filename_or_obj: Any, **options: Any) -> xr.DataTree:
        session, root, runs = _fetch(filename_or_obj, options)
        return xr.DataTree.from_dict(
            lined_up(_open_groups(session, root, runs, options), root, runs)
        )
