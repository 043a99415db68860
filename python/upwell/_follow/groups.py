"""Makes the groups and arrays that a run's steps go into."""

import contextlib
import re
from collections.abc import Collection, Mapping
from dataclasses import replace

from upwell import _native
from upwell._catalog import Contents, exists, join
from upwell._commit import Draft, commit
from upwell._files import records
from upwell._files.source import Source
from upwell._follow.pattern import RunName
from upwell._schema import array_specs, group_attributes
from upwell._session import Session
from upwell._staging import Staging, remove_attempts
from upwell.errors import AlreadyExists


def cycle_format(name: str) -> str | None:
    """That of a name which is a date, such as 2027010600, or has one number, such as run7."""
    if "%" in name:
        return None
    date = re.fullmatch(r"(\D*)[12]\d{3}((?:\D?\d\d){0,5})(\D*)", name)
    if date and date[2]:
        codes = iter("mdHMS")
        return f"{date[1]}%Y{re.sub(_TWO_DIGITS, lambda _: f'%{next(codes)}', date[2])}{date[3]}"
    counter = re.fullmatch(r"(\D*)\d+(\D*)", name)
    return f"{counter[1]}%n{counter[2]}" if counter else None


_TWO_DIGITS = re.compile(r"\d\d")


def _declarations(session: Session, name: str) -> _native.Declarations:
    if not exists(session, name):
        with contextlib.suppress(AlreadyExists):
            session.writer().create_group(name, {})
    return _native.declarations_in(Contents.fetch(session, name, levels=0).attributes)


def has_expired(session: Session, name: RunName) -> bool:
    """Whether `retain_cycles` has deleted its cycle, or would as soon as that was finished."""
    if not name.cycle:
        return False
    listing = session.list(name.top, levels=1)
    kept = _native.declarations_in(listing.groups.get(listing.name, {})).retained_cycles
    listing.groups = {join(listing.name, name.cycle): {}} | listing.groups
    cycles = _native.cycles_of(listing) if kept else []
    at = next((at for at, cycle in enumerate(cycles) if cycle.name == name.cycle), len(cycles))
    return 0 < kept <= sum(cycle.finished for cycle in cycles[at + 1 :])


def declare(session: Session, name: RunName, members: Collection[str]) -> None:
    """Declares cycles and members, unless somebody has. All `members` get their groups first, so
    that the ensemble waits for each one that has a file."""
    if name.cycle and not _declarations(session, name.top).cycles:
        rule = _native.CycleRule(cycle_format(name.cycle) or "", 0, [], 0)
        if rule.format:
            commit(session, lambda draft: draft.edits.set_cycles(name.top, rule))
    if name.member:
        ensemble = str(name._replace(member=""))
        declared = _declarations(session, ensemble)
        groups = Contents.fetch(session, ensemble, levels=1).groups
        for member in set(members) - groups.keys():
            with contextlib.suppress(AlreadyExists):
                session.writer().create_group(join(ensemble, member), {})
        if not (declared.members or declared.cycle_members):
            commit(session, lambda draft: draft.edits.set_members(ensemble, ["*"]))


def inherits_interval(session: Session, name: RunName, contents: Contents, dim: str) -> bool:
    """Gives a run the interval of its cycle, or of the group above. Returns whether it has."""
    if not contents.arrays or contents.has_interval(dim):
        return False
    for above in dict.fromkeys(map(str, (name._replace(member=""), name.top))):
        if above != str(name) and (every := _declarations(session, above).intervals.get(dim)):
            plan = _native.plan_steps(session.writer(), contents.ref, dim, every)
            session.writer().commit(plan)
            return True
    return False


def add_arrays(
    session: Session, dataset: records.Dataset, source: Source, chunks: Mapping[str, int] | None
) -> None:
    """Adds the variables that the dataset lacks, in one commit. Their steps are unwritten."""
    dim, name = dataset.dim, dataset.contents.name
    source = records.cut(source, dim, 0, dataset.run.length if dataset.run else 0)
    specs = array_specs(source.schema, chunks, dim)
    specs = {path: spec for path, spec in specs.items() if path not in dataset.infos}
    new = {path: source.schema.variables[path] for path in specs}
    groups = group_attributes(replace(source.schema, variables=new), dim, dim)
    for path in (path for path in specs if dataset.run and dim in new[path].dims):
        _native.check_may_be_unwritten(specs[path])
    remove_attempts(session, "for", name)  # Those of a follower that was killed.
    staging = Staging(session, name, replace=exists(session, name), remedy="follow it again")
    with staging.attempt(resumable=False):
        staging.create(groups, specs)
        arrays = staging.arrays(path for path, own in new.items() if dim not in own.dims)
        for path, array in arrays.items():
            for box in source.cells[path].blocks(new[path].shape):
                array[box] = source.cells[path].read(box)

        def prepare(draft: Draft) -> None:
            for info in (array._native.info() for array in arrays.values()):
                if steps := info.spec.shape[info.order_dim]:
                    draft.edits.publish(info.id, 0, steps)
            if dataset.contents.id and not dataset.run:
                attributes = {
                    k: v for k, v in groups[""].items() if k not in dataset.contents.attributes
                }
                draft.edits.set_attributes(0, dataset.contents.ref, attributes, [])

        if dataset.contents.id:
            inner = {path.partition("/")[0] for path in specs} - dataset.contents.groups.keys()
            others = (path for path in specs if path.partition("/")[0] not in inner)
            staging.merge(
                sorted([*inner, *others], key=lambda path: path != dim), prepare, publish=False
            )
        else:
            staging.finish(publish=False, first=prepare)
