"""A catalog, and what the rules make of it. Sets of steps are integers, with a bit for each."""

import functools
import operator
import re
from fnmatch import fnmatchcase
from typing import NamedTuple

DIMS = ("time", "step")
FIELDS = {"Y": r"\d{4}", "m": r"\d\d", "d": r"\d\d", "H": r"\d\d", "n": r"\d+"}


def first(count):
    return (1 << max(count, 0)) - 1


def listed(steps):
    return [step for step in range(steps.bit_length()) if steps >> step & 1]


def common(sets):
    sets = list(sets)
    return functools.reduce(operator.and_, sets) if sets else 0


def parent(path):
    return path.rpartition("/")[0]


def last(path):
    return path.rpartition("/")[2]


def within(path, group):
    return path == group or path.startswith(group + "/")


def ancestors(path):
    """The nearest first."""
    while path := parent(path):
        yield path


@functools.cache
def fits(below, pattern):
    parts, patterns = below.split("/"), pattern.split("/")
    return len(parts) == len(patterns) and all(
        fnmatchcase(part, one) and (part[0] != "." or one[0] == ".")
        for part, one in zip(parts, patterns, strict=True)
    )


@functools.cache
def order_in(name, form):
    """What a cycle's name says, or None if it is no cycle's."""
    pattern = re.sub("%(.)", lambda field: f"(?P<{field[1]}>{FIELDS[field[1]]})", re.escape(form))
    match = re.fullmatch(pattern, name)
    return match and tuple(int(match[field]) for field in FIELDS if f"%{field}" in form)


class Array(NamedTuple):
    dim: str
    length: int
    is_label: bool
    published: int = 0
    withdrawn: int = 0
    dropped: int = 0
    written: int = 0
    stale: int = 0  # Withdrawn, and not written since.
    asked: int = 0  # Of a late variable: the model has restarted there, and has yet to write.
    late: bool = False
    window: int | None = None  # Its own. Zero keeps all.
    restored: int = 0  # Unless it lacks the mark, the number of the restore that it came with.
    came_with: int = 0  # That number, also below the mark.


class Cycles(NamedTuple):
    form: str
    steps: int | None
    members: tuple
    count: int


class Group(NamedTuple):
    steps: str | None = None
    members: tuple = ()
    cycle_members: tuple = ()  # From its rule. It keeps them if it is renamed to no cycle.
    member_count: int = 0
    window: int | None = None  # Zero keeps all.
    window_dim: str | None = None
    cycles: Cycles | None = None
    kept_cycles: int | None = None
    finished: bool = False  # By `finish`.
    restored: int = 0  # These two are as in `Array`.
    came_with: int = 0
    own_dims: frozenset = frozenset()  # It holds these, though it has no coordinate.


class Catalog:
    """Both tables go by path."""

    def __init__(self, groups=(), arrays=()):
        self.groups, self.arrays = dict(groups), dict(arrays)

    def __contains__(self, path):
        return path in self.groups or path in self.arrays

    # Rule 1: runs.

    def directly_in(self, group, dim):
        return [path for path in self.below(group, dim) if parent(path) == group]

    def holder_for(self, group, dim):
        """The group that has the dimension of this one's arrays."""
        for above in (group, *ancestors(group)):
            if f"{above}/{dim}" in self.arrays:
                return above
            if dim in self.groups[above].own_dims:
                return above if self.directly_in(above, dim) else group
        return group

    def holder(self, path):
        return self.holder_for(parent(path), self.arrays[path].dim)

    def below(self, group, dim):
        start = group + "/"
        return [p for p, one in self.arrays.items() if one.dim == dim and p.startswith(start)]

    def run(self, holder, dim):
        return [path for path in self.below(holder, dim) if self.holder(path) == holder]

    def runs(self, paths):
        """Those arrays, by their holders."""
        found = {}
        for path in paths:
            found.setdefault(self.holder(path), []).append(path)
        return found

    # Rule 2: the dimension of steps.

    def dim(self, group):
        return self._said_dim(group) or "time"

    def _said_dim(self, group):
        """None for a group that is still empty, so that it does not outvote other members."""
        if self.groups[group].steps or self.directly_in(group, "time"):
            return self.groups[group].steps or "time"
        dims = {self._said_dim(member) for member in self.members(group)} - {None}
        return "time" if len(dims) > 1 else next(iter(dims), None)

    # Rule 3: what a group's calls cover, and windows.

    def matches(self, group, patterns):
        start = group + "/"
        inner = [path for path in self.groups if path.startswith(start)] if patterns else ()
        return [p for p in inner if any(fits(p[len(start) :], one) for one in patterns)]

    def declares_members(self, group):
        """Gives the patterns."""
        return self.groups[group].members + self.groups[group].cycle_members

    def members(self, group):
        return self.matches(group, self.declares_members(group))

    def has_variables(self, group, dim):
        return any(not self.arrays[path].is_label for path in self.cover(group, dim))

    def lacks_members(self, called, dim):
        """Whether it, or a group whose variables it covers, has a member with none, or is a cycle
        with fewer members than were declared."""
        variables = {path for path in self.cover(called, dim) if not self.arrays[path].is_label}

        def is_apart(member):
            own = self.directly_in(member, self.dim(member))
            return self.dim(member) != dim and any(not self.arrays[one].is_label for one in own)

        def lacks(path):
            group = self.groups[path]
            counted = self.matches(path, group.cycle_members) if group.member_count else []
            if sum(self.has_variables(member, dim) for member in counted) < group.member_count:
                return True
            others = {m for m in self.members(path) if m not in counted and not is_apart(m)}
            return not all(any(within(one, member) for one in variables) for member in others)

        inner = [g for g in self.groups if within(g, called) and self.declares_members(g)]
        return any(lacks(g) for g in inner if g == called or self.cover(g, dim) & variables)

    def own(self, group, dim):
        return [p for p in self.below(group, dim) if group in (parent(p), self.holder(p))]

    def cover(self, group, dim):
        return set(self.own(group, dim)).union(*(self.cover(m, dim) for m in self.members(group)))

    def pace(self, path, called=None):
        """The member within its run that the array lies in, or else the run's holder. A call on a
        group goes by no declaration above that group."""
        holder = self.holder(path)
        for group in ancestors(path):
            declaring = [above for above in ancestors(group) if within(above, called or above)]
            if group == holder or any(group in self.members(above) for above in declaring):
                break
        return group
        return holder

    def deciding(self, paths, called=None):
        """The variables that say whether a step is whole. Late ones do only where all are late."""
        found = []
        for run in self.runs(p for p in paths if not self.arrays[p].is_label).values():
            leaders = [path for path in run if not self.arrays[path].late]
            late = [path for path in run if path not in leaders]
            found += leaders
            found += [
                p for p in late if not any(within(one, self.pace(p, called)) for one in leaders)
            ]
        return found

    def whole_steps(self, paths, called=None):
        return common(self.arrays[path].published for path in self.deciding(paths, called))

    def windows(self):
        """By the array or group that declared it: its steps, and the arrays that have it."""
        found, covers = {}, {}
        for path, array in self.arrays.items():
            if array.window is not None:
                found[path] = array.window, [path]
            elif not array.is_label:
                owner = next((g for g in ancestors(path) if self.groups[g].window is not None), "")
                below = [one for one in (path, *ancestors(path)) if len(one) > len(owner)]
                is_kept = any(self.node(one).restored for one in below)
                if owner and "/." not in path[len(owner) :] and not is_kept:
                    group = self.groups[owner]
                    if owner not in covers:
                        covers[owner] = self.cover(owner, group.window_dim)
                    if path in covers[owner]:
                        found.setdefault(owner, (group.window, []))[1].append(path)
        return {owner: window for owner, window in found.items() if window[0]}

    def awaited(self, owner):
        """The arrays that a window goes by, whatever windows they have themselves."""
        return {owner} if owner in self.arrays else self.cover(owner, self.groups[owner].window_dim)

    def behind(self, owner, steps):
        """The steps that a window has left behind."""
        if owner in self.groups and self.lacks_members(owner, self.groups[owner].window_dim):
            return 0
        return first(self.whole_steps(self.awaited(owner)).bit_length() - steps)

    # Rule 4: which children are cycles.

    def rule_of(self, path):
        """The rule that makes it a cycle, or None."""
        rule = self.groups[parent(path)].cycles if "/" in path else None
        return rule if rule and order_in(last(path), rule.form) else None

    def cycles(self, group):
        """Oldest first."""
        form = self.groups[group].cycles.form
        children = [path for path in (*self.groups, *self.arrays) if parent(path) == group]
        return sorted(filter(self.rule_of, children), key=lambda p: order_in(last(p), form))

    # Rule 5: which of them are finished, and which expire.

    def is_finished(self, cycle):
        rule = self.rule_of(cycle)
        if cycle in self.arrays:
            published = self.arrays[cycle].published.bit_count()
            return bool(rule.steps) and published >= rule.steps and not rule.count
        if self.groups[cycle].finished or not rule.steps:
            return self.groups[cycle].finished

        def is_done(paths):
            return common(self.arrays[p].published for p in paths).bit_count() >= rule.steps

        def done(members):
            covers = [deciding & self.cover(member, dim) for member in members]
            return [is_done(paths) for paths in covers if paths]

        deciding = set(self.deciding(self.cover(cycle, dim := self.dim(cycle))))
        own = deciding.intersection(self.own(cycle, dim))
        counted = set(self.matches(cycle, rule.members))
        return (
            (is_done(own) if own else rule.count > 0)
            and not self.lacks_members(cycle, dim)
            and sum(done(counted)) >= rule.count
            and all(done(set(self.members(cycle)) - counted))
        )

    def node(self, path):
        return self.groups.get(path) or self.arrays[path]

    def counted_cycles(self, group):
        return [c for c in self.cycles(group) if self.is_finished(c) and not self.node(c).restored]

    def expired_cycles(self, group):
        kept, cycles = self.groups[group].kept_cycles, self.cycles(group)
        if len(counted := self.counted_cycles(group)) < kept:
            return []
        restored = [path for path in (*self.groups, *self.arrays) if self.node(path).restored]
        older = cycles[: cycles.index(counted[-kept])]
        return [cycle for cycle in older if not any(within(path, cycle) for path in restored)]
