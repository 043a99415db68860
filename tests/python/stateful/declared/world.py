"""Makes each call on the model and on a store, and compares all that they hold."""

import contextlib
import itertools
import re
from random import Random
from typing import NamedTuple

from stateful.declared import moves
from stateful.declared.model import Commit, NotModelled, Refused
from stateful.declared.rules import Catalog, Group, listed, parent, within
from stateful.declared.settling import settle
from stateful.model import Finding

SHARE_OF_RESTRICTED_CALLS = 0.4  # Of those that the rights allow.
SHARE_OF_FORBIDDEN_CALLS = 0.01
# All that the restricted user may read or write: members, cycles and inputs, but nothing above.
RIGHTS = [
    *(f"ensemble/{name}" for name in (*moves.MEMBERS, *moves.INPUTS)),
    *(f"forecast/{name}" for names in moves.CYCLES.values() for name in names),
    *(f"ocean/{name}" for name in (*moves.INPUTS, "nest")),
]


class Refusal(Exception):
    """By the store."""


class Facts(NamedTuple):
    """What the store says of an array."""

    length: int
    window: int
    late: bool
    published: int
    dropped: int


def _kind_of(path):
    return re.sub(r"[-.\d]*\d", "#", "/".join(path.split("/")[1:][-2:]))


def _named(name, *arguments):
    """The paths that a call changes."""
    if name == "edit":
        return [path for edit in arguments for path in _named(*edit)]
    return {"rename": arguments, "restore": arguments[1:]}.get(name, arguments[:1])


class World:
    """`library` is the catalog of the backup that `store` restores from.

    A store's `call` makes a call. Its `look` gives, by path, whether each group is finished and the
    `Facts` of each array.
    """

    def __init__(self, store, root, library=None, has_user=False):
        self.store, self.root, self.library, self.has_user = store, root, library, has_user
        self.catalog = Catalog({root: Group()})
        self.story, self.outcomes = [], []
        self.cleanup = contextlib.ExitStack()
        store.call(self.catalog, "create_group", [root], False)

    def _user_may(self, call):
        rights = [f"{self.root}/{right}" for right in RIGHTS]
        return all(any(within(path, right) for right in rights) for path in _named(*call))

    def _directly_in(self, group):
        return [path for path in self.catalog.arrays if parent(path) == group]

    def sequence(self, seed):
        """Each step is a call, and then whether the restricted user makes it."""
        random = Random(seed)
        for call in itertools.islice(moves.calls(self, random), moves.CALLS):
            share = 0
            if self.has_user and call[0] != "restore":
                forbidden = SHARE_OF_FORBIDDEN_CALLS if call[0] != "latest" else 0
                share = SHARE_OF_RESTRICTED_CALLS if self._user_may(call) else forbidden
            yield *call, random.random() < share

    def perform(self, step):
        name, *arguments, is_restricted = step
        after, expected, why = Commit(self.catalog, self.library), None, None
        try:
            expected = getattr(after, name)(*arguments)
            settle(after)
        except NotModelled:
            return
        except Refused as refused:
            why = refused
        if is_restricted and not self._user_may(step[:-1]):
            if any(self._user_may(("write", path)) for path in self._directly_in(arguments[0])):
                return  # A group's call may change only such arrays.
            why = Refused("the user lacks the right")
        self.story.append(f"{'the user: ' * is_restricted}{name}{tuple(arguments)}")
        answer = refusal = None
        try:
            answer = self.store.call(self.catalog, name, arguments, is_restricted)
        except Refusal as raised:
            refusal = raised
            self.story[-1] += f"  -> refused: {refusal}"
        self.outcomes.append((name, not refusal))
        if after.relabels and "other labels" in str(refusal):
            why = Refused("the labels differ")
        try:
            self.judge(why, refusal)
            if name == "latest" and not why and answer != expected:
                raise Finding("a wrong step", f"{answer}, and not {expected}")
            self.compare(after := Commit(self.catalog) if why else after)
        except Finding as finding:
            raise Finding(f"{finding.kind}, after {name}", finding.detail) from None
        self.outcomes += [(effect, True) for effect in sorted(after.effects)]
        self.catalog = Catalog(after.groups, after.arrays)

    def judge(self, why, refusal):
        if refusal and not why:
            raise Finding("ordinary work was refused", refusal)
        if why and not refusal:
            raise Finding(f"accepted though {why}", "")
        if why and why.words and not any(word in str(refusal) for word in why.words):
            raise Finding(f"no remedy is named where {why}", why.words)

    def compare(self, model):
        """The model takes over what the call was free to drop or to spare."""
        groups, arrays = self.store.look(self.root)
        names, expected = {*groups, *arrays}, {*model.groups, *model.arrays}
        if lost := expected - names:
            raise Finding(f"LOST: {_kind_of(min(lost))}", sorted(lost))
        for path, array in model.arrays.items():
            if lost := arrays[path].dropped & ~array.dropped & ~model.may_drop.get(path, 0):
                raise Finding(f"LOST: steps of {_kind_of(path)}", f"{path}: {listed(lost)}")
        if extra := names - expected:
            raise Finding("a name is too many", sorted(extra))
        for path in filter(model.rule_of, groups):
            if groups[path] != model.is_finished(path):
                raise Finding(
                    "a cycle counts as finished" if groups[path] else "a cycle is not finished",
                    path,
                )
        windows = {path: steps for steps, paths in model.windows().values() for path in paths}
        for path, array in model.arrays.items():
            found = arrays[path]
            if kept := array.dropped & ~found.dropped:
                raise Finding("steps were not dropped", f"{path}: {listed(kept)}")
            if found.dropped != array.dropped:
                model.change(path, dropped=found.dropped)
            if path in model.followers:  # It need not publish a step that the same commit drops.
                array = array._replace(
                    published=array.published & (found.published | ~found.dropped)
                )
                model.change(path, published=array.published)
            steps = found if array.is_label else array  # Nothing depends on those of labels.
            wanted = array.length, windows.get(path, 0), steps.late, steps.published, found.dropped
            if found != wanted:
                fields = [f for f, a, b in zip(Facts._fields, found, wanted, strict=True) if a != b]
                raise Finding(f"wrong: {fields}", f"{path} has {found}, and not {wanted}")
