"""Makes each call on the model and on the cluster, and compares all that they hold."""

import contextlib
import itertools
import re
from pathlib import Path
from random import Random

import upwell
from stateful.declared import moves
from stateful.declared.client import Client, command
from stateful.declared.model import Commit, NotModelled, Refused
from stateful.declared.rules import Catalog, Group, first, last, listed, parent, within
from stateful.declared.settling import settle
from stateful.model import Finding

REFUSALS = (upwell.Error, ValueError, IndexError)
NO_REFUSALS = (upwell.OutcomeUnknown, upwell.DataLoss, upwell.StorageError, upwell.Unavailable)
LIBRARY_SEEDS = range(-8, 0)
SHARE_OF_RESTRICTED_CALLS = 0.4
# All that the restricted user may read or write: members, cycles and inputs, but nothing above.
RIGHTS = [
    *(f"ensemble/{name}" for name in (*moves.MEMBERS, *moves.INPUTS)),
    *(f"forecast/{name}" for names in moves.CYCLES.values() for name in names),
    *(f"ocean/{name}" for name in (*moves.INPUTS, "nest")),
]


def _steps(runs):
    return sum(first(run.stop) - first(run.start) for run in runs)


def _kind_of(path):
    return re.sub(r"[-.\d]*\d", "#", "/".join(path.split("/")[1:][-2:]))


def _named(call):
    """The paths that a call changes."""
    name, *arguments = call
    if name == "edit":
        return [path for edit in arguments for path in _named(edit)]
    return {"rename": arguments, "restore": arguments[1:]}.get(name, arguments[:1])


def prepare(cluster, scratch):
    """Backs up what a few fixed sequences leave, for all others to restore from."""
    library = Catalog()
    for seed in LIBRARY_SEEDS:
        world = World(cluster, f"library{seed}")
        for step in sequence(world, seed):
            world.perform(step)
        library = Catalog(library.groups | world.catalog.groups, library.arrays | world.catalog.arrays)
    command(cluster, "backup", backup := Path(scratch, "backup"))
    return library, backup


@contextlib.contextmanager
def worlds(address, scratch, prepared):
    """Gives a function that makes a world. One must have ended before the next is made."""
    cluster, root = upwell.connect(address), f"world-{Path(scratch).name}"
    rights = [f"--{right}={root}/{path}" for path in RIGHTS for right in ("read", "write")]
    command(cluster, "user", "add", root, "--out", Path(scratch, "user"), *rights)
    user = upwell.connect(address, credentials=Path(scratch, "user"))
    yield lambda: World(cluster, root, user, *prepared)


def sequence(world, seed):
    """Each step is a call, and then whether the restricted user makes it."""
    random = Random(seed)
    for call in itertools.islice(moves.calls(world, random), moves.CALLS):
        is_allowed = world.allows(call) or random.random() < 0.02
        yield *call, is_allowed and call[0] != "restore" and random.random() < SHARE_OF_RESTRICTED_CALLS


def perform(world, step):
    world.perform(step)


class World:
    def __init__(self, cluster, root, user=None, library=None, backup=None):
        self.cluster, self.root, self.user = cluster, root, user
        self.library, self.backup = library, backup
        self.catalog = Catalog({root: Group()})
        self.story, self.outcomes = [], []
        self.cleanup = contextlib.ExitStack()
        cluster.create_group(root)
        self.cleanup.callback(cluster.delete, root)

    def allows(self, call):
        rights = [f"{self.root}/{right}" for right in RIGHTS]
        return all(any(within(path, right) for right in rights) for path in _named(call))

    def perform(self, step):
        call, is_restricted = step[:-1], step[-1] and self.user is not None
        name, *arguments = call
        after, expected, refusal = Commit(self.catalog, self.library), None, None
        try:
            if is_restricted and not self.allows(call):
                getattr(Commit(self.catalog, self.library), name)(*arguments)
                raise Refused("the user lacks the right")
            expected = getattr(after, name)(*arguments)
            settle(after)
        except NotModelled:
            return
        except Refused as why:
            if call[0] not in ("edit", "create_group", "create_array", "restore") and call[1] not in self.catalog:
                return
            after, refusal = Commit(self.catalog), why
        self.story.append(f"{'the user: ' * is_restricted}{name}{tuple(arguments)}")
        client = Client(self.user if is_restricted else self.cluster, self.catalog, self.backup)
        try:
            answer, error = getattr(client, name)(*arguments), None
        except REFUSALS as raised:
            answer, error = None, raised
            self.story[-1] += f"  -> refused: {error}"
        self.outcomes.append((name, not error))
        try:
            self.judge(refusal, error, is_restricted)
            if name == "latest" and answer != expected:
                raise Finding("a wrong step", f"{answer}, and not {expected}")
            self.compare(after)
        except Finding as finding:
            raise Finding(f"{finding.kind}, after {name}", finding.detail) from None
        self.catalog = Catalog(after.groups, after.arrays)

    def judge(self, refusal, error, is_restricted):
        if isinstance(error, NO_REFUSALS) or (error and not refusal):
            raise Finding("ordinary work failed", repr(error))
        if refusal and not error:
            raise Finding(f"accepted though {refusal}", "")
        if refusal and refusal.words and not isinstance(error, upwell.PermissionDenied):
            if not any(word in str(error) for word in refusal.words):
                raise Finding("a refusal names no remedy", f"{refusal}: {refusal.words}")

    def compare(self, model):
        """The model takes over what the call was free to drop or to spare."""
        listing = self.cluster._session.list(self.root)
        infos = {info.spec.name: info for info in listing.arrays}
        names, expected = {*listing.groups, *infos}, {*model.groups, *model.arrays}
        if lost := expected - names:
            raise Finding(f"LOST: {_kind_of(min(lost))} was deleted", sorted(lost))
        for path, array in model.arrays.items():
            dropped = _steps(infos[path].dropped)
            if lost := dropped & ~array.dropped & ~model.may_drop.get(path, 0):
                raise Finding(f"LOST: steps of {_kind_of(path)}", f"{path}: {listed(lost)}")
        if extra := names - expected:
            raise Finding("a name is too many", sorted(extra))
        windows = {path: steps for steps, paths in model.windows().values() for path in paths}
        for path, array in model.arrays.items():
            info = infos[path]
            if kept := array.dropped & ~(dropped := _steps(info.dropped)):
                raise Finding("steps were not dropped", f"{path}: {listed(kept)}")
            if dropped != array.dropped:
                model.change(path, dropped=dropped)
            pairs = {"length": (info.spec.shape[0], array.length)}
            pairs["window"] = info.retained_steps, windows.get(path)
            if not array.is_label:
                pairs["lateness"] = info.late, array.late
                pairs["set of published steps"] = _steps(info.published), array.published
            for what, (found, wanted) in pairs.items():
                if found != wanted:
                    raise Finding(f"a wrong {what}", f"{path} has {found}, and not {wanted}")
