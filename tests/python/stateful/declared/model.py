"""What each call does to a catalog. Each is one commit, which `settle` completes."""

from stateful.declared.rules import (
    DIMS,
    Array,
    Catalog,
    Cycles,
    Group,
    ancestors,
    first,
    last,
    parent,
    within,
)


class Refused(Exception):
    """The call must fail and change nothing. Its message must have one of `words`, if any."""

    def __init__(self, why, *words):
        super().__init__(why)
        self.words = words


class NotModelled(Exception):
    """The call is left out, because other rules than these decide what it does."""


def need(condition, why, *words):
    if not condition:
        raise Refused(why, *words)


class Commit(Catalog):
    """The catalog during one call. `library` is the one that has been backed up."""

    def __init__(self, before, library=None):
        super().__init__(before.groups, before.arrays)
        self.before, self.library = before, library
        self.former = {}  # For each path that is new: the one that it had, or None.
        self.restored = {}  # For each of those that comes from the library: its path there.
        self.publishers = set()  # Arrays that publish a step.
        self.followers = set()  # Late ones in a group's `publish`, and those that a call drops.
        self.declarer = None  # The group or array that declares a window or members.
        self.counts_cycles = None  # The group whose cycles are counted, though none is finished.
        self.relabels = False  # Cells get another coordinate, and a client refuses if it differs.
        self.effects = set()  # What retention has done, so that a run can count it.
        self.may_drop = {}  # By array: steps that the call may drop or spare.

    def change(self, path, **fields):
        table = self.groups if path in self.groups else self.arrays
        table[path] = table[path]._replace(**fields)

    def origin(self, path):
        return self.former.get(path, path)

    # Names.

    def edit(self, *edits):
        for name, *arguments in edits:
            getattr(self, name)(*arguments)

    def _make_room(self, path):
        need(path not in self, "the name is taken")
        for group in reversed(list(ancestors(path))):
            need(group not in self.arrays, "it would lie in an array")
            if group not in self.groups:
                self.groups[group], self.former[group] = Group(), None
        self.former[path] = None

    def create_group(self, path, steps=None):
        self._make_room(path)
        self.groups[path] = Group(steps)

    def create_array(self, path, dim, length):
        self._make_room(path)
        self.arrays[path] = Array(dim, length, is_label=last(path) == dim)

    def delete(self, path):
        need(path in self, "there is no such name")
        for table in (self.groups, self.arrays):
            for inner in [inner for inner in table if within(inner, path)]:
                del table[inner]
                self.former.pop(inner, None)

    def _copy(self, source, old, new):
        """Gives the old paths by the new."""
        copied = {}
        for table, into in ((source.groups, self.groups), (source.arrays, self.arrays)):
            for path in [path for path in table if within(path, old)]:
                into[new + path[len(old) :]] = table[path]
                copied[new + path[len(old) :]] = path
        return copied

    def rename(self, old, new):
        need(old in self, "there is no such name")
        if new == old or ({last(old), last(new)} & set(DIMS) and last(old) != last(new)):
            raise NotModelled("nothing moves, or a coordinate becomes a variable")
        self.relabels |= within(new, old)
        source, former = Catalog(self.groups, self.arrays), dict(self.former)
        self.delete(old)
        self._make_room(new)
        for path, was in self._copy(source, old, new).items():
            self.former[path] = former.get(was, was)
        for path in sorted(path for path in self.former if within(path, new)):
            was, came_with = old + path[len(new) :], self.node(path).came_with
            had, has = (
                any(catalog.groups[above].restored == came_with for above in ancestors(name))
                for catalog, name in ((source, was), (self, path))
            )
            if came_with and had and not has:
                self.change(path, restored=came_with)

    def restore(self, old, new):
        for path, array in self.library.arrays.items():
            coordinate = within(path, old) and f"{self.library.holder(path)}/{array.dim}"
            if coordinate and not (coordinate in self.library and within(coordinate, old)):
                raise NotModelled("the labels above it decide")
        self._make_room(new)
        self.restored = self._copy(self.library, old, new)
        self.former |= dict.fromkeys(self.restored)
        number = 1 + max(self.node(path).came_with for path in (*self.groups, *self.arrays))
        for path in self.restored:
            self.change(path, came_with=number)
        self.change(new, restored=number)
        is_under_window = any(self.groups[group].window is not None for group in ancestors(new))
        if is_under_window and self.groups[new].window is None:
            self.change(new, window=0)

    # Declarations.

    def _group(self, path):
        if path not in self.groups:
            raise NotModelled("there is no such group")
        return self.groups[path]

    def set_steps(self, path, dim):
        self._group(path)
        self.change(path, steps=dim)

    def set_members(self, path, *patterns):
        self._group(path)
        self.change(path, members=patterns)
        self.declarer = path

    def set_cycles(self, path, form, steps=None, members=(), count=None):
        kept = self._group(path).kept_cycles
        has_wildcards = any(set(pattern) & set("*?[") for pattern in members)
        need(count or not (steps and has_wildcards), "nothing says how many members", "count")
        count = count or (0 if has_wildcards else len(members))
        rule = form and Cycles(form, steps, members, count)
        self.change(path, cycles=rule, kept_cycles=rule and kept)
        self.counts_cycles = path

    def retain_cycles(self, path, count):
        need(self._group(path).cycles or not count, "it has declared no cycles", "set_cycles")
        self.change(path, kept_cycles=count)
        self.counts_cycles = path

    def finish(self, path):
        self._group(path)
        need(self.rule_of(path), "it is no cycle", "set_cycles")
        self.change(path, finished=True)

    def retain(self, path, steps):
        is_empty = path in self.groups and not self.cover(path, self.dim(path))
        if is_empty and (not steps or self.declares_members(path)):
            raise NotModelled("the client accepts it, but `GroupSteps` by itself does not")
        self._covered(path)
        if path in self.groups:
            dim = self.dim(path)
            expiring = [p for g, (_, paths) in self.windows().items() for p in paths if p != g]
            if steps and any(within(p, path) and self.arrays[p].dim != dim for p in expiring):
                raise NotModelled("the arrays along another dimension keep their window")
            self.change(path, window_dim=dim)
        self.change(path, window=steps or 0)
        self.declarer = path

    # Steps. Each of these takes a group or an array.

    def _is_in_the_making(self, group):
        """For one that covers nothing: whether that may be only because more is to come."""
        inner = [path for path in self.arrays if within(parent(parent(path)), group)]
        return self.declares_members(group) or all("/." in path[len(group) :] for path in inner)

    def _covered(self, path):
        if path in self.arrays:
            return [path]
        self._group(path)
        covered = self.cover(path, self.dim(path))
        remedies = () if self._is_in_the_making(path) else ("set_members", "steps=")
        need(covered, "it has no run and no members", *remedies)
        return sorted(covered)

    def _followers(self, path):
        """The late variables that a call on the group does not wait for."""
        variables = {one for one in self._covered(path) if not self.arrays[one].is_label}
        return variables.difference(self.deciding(variables, path))

    def _write(self, path, steps):
        array = self.arrays[path]
        self.change(path, written=array.written | steps, stale=array.stale & ~steps)

    def _publish(self, path, steps):
        self._write(path, steps)
        array = self.arrays[path]
        self.change(path, published=array.published | steps, withdrawn=array.withdrawn & ~steps)
        self.publishers.add(path)

    def _grow(self, lengths):
        """By array. The late variables of their runs grow too."""
        for holder, paths in self.runs(lengths).items():
            if (length := lengths[paths[0]]) > self.arrays[paths[0]].length:
                run = self.run(holder, self.arrays[paths[0]].dim)
                left_out = [self.arrays[path] for path in run if path not in paths]
                need(all(array.late for array in left_out), "a run would have two lengths")
                if left_out and all(self.arrays[path].late for path in paths):
                    raise NotModelled("one late variable would lead another")
                for path in run:
                    withdrawn, old = self.arrays[path].withdrawn, self.arrays[path].length
                    if old and withdrawn.bit_length() == old:  # A restart covers all later steps.
                        withdrawn |= first(length) & ~first(old)
                    self.change(path, length=length, withdrawn=withdrawn)

    def given(self, path, with_late):
        """The arrays that an append has values for."""
        return [p for p in self._covered(path) if with_late or p not in self._followers(path)]

    def _growing(self, path):
        self._group(path)
        if not self.below(path, self.dim(path)):
            raise NotModelled("nothing in it has the dimension")

    def append(self, path, count, with_late=False):
        self._growing(path)
        if any(self.arrays[one].withdrawn for one in self._covered(path)):
            raise NotModelled("the times decide which steps it takes")
        given = self.given(path, with_late)
        self._grow({one: self.arrays[one].length + count for one in given})
        for one in given:
            self._publish(one, first(count) << self.arrays[one].length - count)

    def resize(self, path, length):
        self._growing(path)
        if any(self.arrays[one].length > length for one in self._covered(path)):
            raise NotModelled("shapes only grow")
        self._grow(dict.fromkeys(self._covered(path), length))

    def _step(self, paths, step):
        need(all(step < self.arrays[path].length for path in paths), "there is no such step")
        return 1 << step

    def write(self, path, step):
        if path not in self.arrays or self.arrays[path].dropped >> step & 1:
            raise NotModelled("a restart may write behind the window")
        steps = self._step([path], step)
        self._write(path, steps)
        if not self.arrays[path].published & steps:
            for one in self._led_by(path):
                self._outdate(one, steps & self.arrays[one].asked)

    def _led_by(self, path):
        run = self.run(self.holder(path), self.arrays[path].dim) if "/" in path else []
        run = [one for one in run if not self.arrays[one].is_label]
        if path not in (leaders := self.deciding(run)):
            return []
        return [one for one in run if one not in leaders and within(path, self.pace(one))]

    def _outdate(self, path, steps):
        array = self.arrays[path]
        old = steps & array.written & ~array.dropped
        published, withdrawn = array.published & ~old, array.withdrawn | old
        self.change(path, published=published, withdrawn=withdrawn, stale=array.stale | old)
        self.change(path, asked=array.asked & ~steps)

    def publish(self, path, step):
        steps, self.followers = self._step(self._covered(path), step), self._followers(path)
        for one in self._covered(path):
            if one not in self.followers:
                self._publish(one, steps)
        for one in {late for own in self._covered(path) for late in self._led_by(own)}:
            array, run = self.arrays[one], self.run(self.holder(one), self.arrays[one].dim)
            beside = [other for other in run if within(other, self.pace(one))]
            back = steps & array.asked & self.whole_steps(beside)  # The restart has been undone.
            self.change(one, stale=array.stale & ~back, asked=array.asked & ~back)
        for one in self.followers:
            array = self.arrays[one]
            if steps & array.written & ~array.stale & ~array.dropped:
                self._publish(one, steps)

    def unpublish(self, path, step):
        for one in self._followers(path):
            array = self.arrays[one]
            steps = first(array.length) & ~first(step) & ~array.stale
            self.change(one, asked=array.asked | steps)
        for one in self._covered(path):
            array = self.arrays[one]
            steps = first(array.length) & ~first(step)
            withdrawn, stale = array.withdrawn | steps, array.stale | steps
            self.change(one, published=array.published & ~steps, withdrawn=withdrawn, stale=stale)
            for group in ancestors(one):
                self.change(group, finished=False)

    def drop(self, path, start, stop):
        """It may spare the steps at the end that an array has yet to write."""
        covered, steps = self._covered(path), first(stop) & ~first(start)
        variables = [one for one in covered if not self.arrays[one].is_label]
        if not variables or any(self.arrays[one].length < stop for one in covered):
            raise NotModelled("there are only labels, or a member lacks the steps")
        self.followers = set(variables)
        for run in self.runs(variables).values():
            end = max(self.arrays[one].written.bit_length() for one in run)
            for one in run:
                array = self.arrays[one]
                self.may_drop[one] = steps & first(end)
                self.change(one, dropped=array.dropped | steps & first(array.written.bit_length()))

    def latest(self, path):
        self._group(path)
        if not self.cover(path, dim := self.dim(path)) and self._is_in_the_making(path):
            raise NotModelled("it may still be in the making")
        covered = self._covered(path)
        if all(self.arrays[one].is_label for one in covered):
            raise NotModelled("there are only labels")
        steps = 0 if self.lacks_members(path, dim) else self.whole_steps(covered, path)
        return steps.bit_length() - 1 if steps else None
