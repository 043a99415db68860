"""Appends to a stored dataset, or overwrites a region of it, in one commit."""

from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import Any

import dask.array as da
import numpy as np
import xarray as xr
from dask.delayed import delayed

from upwell import _attributes, _native
from upwell._array import Array, open_arrays
from upwell._catalog import Contents
from upwell._cells.coding import CODING_KEYS
from upwell._commit import Draft, Promised, check_write_size, commit
from upwell._exact_times import note_floats
from upwell._growing import Runs, append_to_all, declare_steps, runs_holding
from upwell._session import Session
from upwell._xarray.comparing import Plan, Update
from upwell._xarray.matching import Matcher
from upwell._xarray.once import Once
from upwell._xarray.parts import Write, delayed_tickets, is_lazy, tickets_for
from upwell._xarray.storing import Guard, Label
from upwell._xarray.upserting import overwrite_stored
from upwell.errors import NotFound, TimedOut


def _adopt_calendars(contents: Contents, tree: Mapping[str, xr.Dataset]) -> dict[int, str]:
    """An axis that was made empty takes the calendar of its first dates. Changes `contents`, and
    returns the attribute that each such array needs."""
    adopted = {}
    for path, group in contents.walk():
        for name, index in tree.get(path, xr.Dataset()).indexes.items():
            info = group.arrays.get(str(name))
            if (
                info
                and index.size
                and not info.spec.shape[0]
                and _attributes.note(info.spec.attributes, "any_calendar")
            ):
                calendar = getattr(index, "calendar", "proleptic_gregorian")
                adopted[info.id] = _attributes.encode({"calendar": calendar})["calendar"]
                info.spec.attributes |= {"calendar": adopted[info.id]}
    return adopted


def _add_steps(
    session: Session, draft: Draft, now: Contents, runs: Runs, cells: dict[str, Any], repeats: bool
) -> tuple[range, list[Write]]:
    """Also gives where the lazy cells go, which are left to the caller."""
    promised = {name: Promised(own.shape) for name, own in cells.items() if is_lazy(own)}
    steps, infos = (
        append_to_all(session, draft, now, runs, cells | promised, repeats),
        now.by_path(),
    )
    arrays = open_arrays(session, {name: infos[name] for name in promised})
    return steps, [(arrays[name], p.box, cells[name]) for name, p in promised.items() if p.box]


def _as_times(
    session: Session,
    draft: Draft,
    info: _native.ArrayInfo,
    matcher: Matcher,
    cells: Any,
    overwrites: bool,
) -> Any:
    """A coordinate's new cells, with the stored one for each time that it has. The draft notes
    which were floats."""
    assert matcher.clock and matcher.given
    stored, given = matcher.clock.rough, matcher.given_rough
    # An append itself knows only how rough the stored times are.
    if overwrites or stored or given is not None or info.spec.dtype == "float32":
        cells = matcher.as_stored(Array(session, session.open_array(info)), info, cells)
        drifts = given is not None
        are_rough = matcher.given.were_singles(own := np.asarray(cells))
        note_floats(session, draft.edits, info, own, given, are_rough, may_drift=drifts)
        draft.judged_times.add(info.id)
    return cells


def append(update: Update, repeat_labels: bool, *, overwrites: bool = False) -> range:
    """With `overwrites`, steps whose labels are stored already are written again, and not added."""
    session, contents, tree = update.session, update.contents, update.tree
    dim = str(update.append_dim)
    if not any(dim in dataset.dims for dataset in tree.values()):
        option = "upsert" if overwrites else "append_dim"
        raise ValueError(f"{option}={dim!r} is none of the dataset's dimensions")
    calendars = _adopt_calendars(contents, tree)
    plan = update.plan()
    cells = plan.appended
    check_write_size(sum(array.nbytes for array in cells.values()), "append fewer steps")
    # Labels are checked here, against the stored ones.
    lazy = {name: c for name, c in cells.items() if is_lazy(c) and name.rpartition("/")[2] != dim}
    (cells,) = da.compute({name: c for name, c in cells.items() if name not in lazy})
    ids = {path: info.id for path, info in contents.by_path().items()}

    def build(draft: Draft) -> range:
        now = Contents.fetch(session, contents.ref)
        infos = now.by_path()
        if any(info.id != ids.get(path, info.id) for path, info in infos.items()):
            raise NotFound(f"{now.name!r} was replaced meanwhile; nothing was appended")
        for info in (infos[path] for path in plan.appended.keys() & infos.keys()):
            if not all(info.spec.shape):  # An empty array has no restarts to tell of a change.
                coding = {key: info.spec.attributes.get(key, "") for key in CODING_KEYS}
                draft.edits.expect_attributes(info.id, "", coding)
        for info in (info for info in infos.values() if info.id in calendars):
            if _attributes.note(info.spec.attributes, "any_calendar"):
                settled = _attributes.encode({}, {"any_calendar": False})
                draft.edits.set_attributes(
                    info.id, "", settled | {"calendar": calendars[info.id]}, []
                )
            elif info.spec.attributes["calendar"] != calendars[info.id]:
                raise ValueError(
                    f"{info.spec.name!r} has just been given dates of another calendar"
                )
        plan.guard(draft)
        given = cells | lazy
        for path in given.keys() & infos.keys():
            info = infos[path]
            plan.meanings[info.id].check(info)
            matcher = plan.matchers[path]
            if path.rpartition("/")[2] == dim and matcher.clock:
                given[path] = _as_times(session, draft, info, matcher, cells[path], overwrites)
            elif plan.meanings[info.id].is_written_label:
                matcher.note_roughness(draft, info)
        runs, writes = runs_holding(now, dim, plan.appended), list[Write]()
        additions: list[tuple[Runs, dict[str, Any]]] = [] if overwrites else [(runs, given)]
        for run in runs if overwrites else ():
            stored, left = overwrite_stored(session, draft, now, run, given, plan.matchers)
            writes += stored
            additions += [([run], left)] if left else []
        added = [_add_steps(session, draft, now, *one, repeat_labels) for one in additions]
        for array, box, own in writes:
            if not is_lazy(own):
                draft.write(draft.info(array._native), box, own)
        declare_steps(draft, now, dim, plan.appended)
        writes += [write for _, own in added for write in own]
        for ticket in tickets_for(writes):
            draft.edits.add_ticket(ticket)
        return added[0][0] if added else range(0)

    return commit(session, build)


def check_size(plan: Plan) -> None:
    size_bytes = sum(cells.nbytes for *_, cells in plan.writes)
    check_write_size(size_bytes, "write it in parts, or use region= with atomic=False")


def staged(plan: Plan, tickets: list[bytes] | None = None) -> Callable[[Draft], None]:
    """Stages the lazy cells, unless `tickets` stand for them, and returns what puts all the cells
    in one commit."""
    check_size(plan)
    parts = tickets_for(plan.writes) if tickets is None else tickets

    def build(draft: Draft) -> None:
        plan.guard(draft)
        for ticket in parts:
            draft.edits.add_ticket(ticket)
        for array, box, cells in plan.writes:
            if not is_lazy(cells):
                draft.write(draft.info(array._native), box, np.asarray(cells))

    return build


def agreed_labels(plan: Plan) -> list[Guard]:
    """What the plan guards, in a form that is small enough to go with every block."""
    labels = [Label(given.array, box) for given, box in plan.agreed]
    plan.guard(Draft(attempt=1))  # They are still the ones that were compared.
    return [*labels, *(plan.meanings[array._native.info().id] for array, *_ in plan.writes)]


def write_atomically(plan: Plan, tickets: list[bytes] | None = None) -> None:
    if plan.writes:
        commit(plan.writes[0][0]._session, staged(plan, tickets))


def _own(cells: Any) -> Any:
    """The caller may fill its buffer again before they are used."""
    return cells if isinstance(cells, da.Array) else np.array(cells)


class _Commit:
    """The last task of a delayed write. As an object, it keeps dask from gathering the cells."""

    def __init__(self, plan: Plan) -> None:
        writes = [(array, box, _own(cells)) for array, box, cells in plan.writes]
        agreed = [(replace(given, cells=_own(given.cells)), box) for given, box in plan.agreed]
        self._plan, self._once = replace(plan, writes=writes, agreed=agreed, is_late=True), Once()

    def __call__(self, tickets: list[bytes], *after: object) -> None:
        self._once.finish(lambda: self._commit(tickets))

    def _commit(self, tickets: list[bytes]) -> None:
        try:
            write_atomically(self._plan, tickets)
        except TimedOut:  # Nobody held the parts while dask ran. This task does.
            write_atomically(self._plan)


def write_later(plan: Plan, *after: object) -> Any:
    """A `Delayed` for `write_atomically`. `after` are results that dask must have first."""
    check_size(plan)
    return delayed(_Commit(plan), pure=False)(delayed_tickets(plan.writes), *after)
