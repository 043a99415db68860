"""The suite that makes its calls through Python on a cluster, with restores and a second user."""

import contextlib
import subprocess
from pathlib import Path

import numpy as np

import upwell
from stateful.declared.model import Commit
from stateful.declared.rules import DIMS, Catalog, first, last
from stateful.declared.world import RIGHTS, Facts, Refusal, World
from stateful.model import Finding
from upwell._commit import commit
from upwell._declaring import is_finished
from upwell._local import NATIVE_COMMAND
from upwell._spec import make_spec

WIDTH = 2
HOURS_PER_STEP = 6
LIBRARY_SEEDS = range(-8, 0)
REFUSALS = (upwell.Error, ValueError, IndexError)
NO_REFUSALS = (upwell.OutcomeUnknown, upwell.DataLoss, upwell.StorageError, upwell.Unavailable)
OPTIONS = ["chunks", "order", "partition", "fill_value", "codec", "keep_bits"]


def command(cluster, *words):
    words = [NATIVE_COMMAND, *map(str, words), "--cluster", cluster.address]
    done = subprocess.run(words, capture_output=True, text=True)
    assert done.returncode in (0, 1), done
    if done.returncode:
        raise upwell.Error(done.stderr.strip())


def _array(path, dim, length):
    """The arguments of `create_array`. Inputs have older dates than the forecasts beside them."""
    if last(path) not in DIMS:
        return {"shape": (length, WIDTH), "dtype": "f4", "dims": (dim, "x"), "attrs": None}
    since = "2000-01-01" if "normals" in path else "2026-12-25" if "obs" in path else "2027-01-01"
    units = f"hours since {since}" if dim == "time" else "hours"
    return {"shape": (length,), "dtype": "f8", "dims": (dim,), "attrs": {"units": units}}


def values(array, steps):
    """Each step has the same whenever it is written."""
    hours = HOURS_PER_STEP * np.array(steps, "f4")
    return hours if array.is_label else np.repeat(hours[:, None], WIDTH, axis=1)


class Client:
    """Has the calls of `Commit`. `catalog` is the model's, from before the call."""

    def __init__(self, cluster, catalog, backup):
        self.cluster, self.catalog, self.backup = cluster, catalog, backup

    def _open(self, path):
        # Opening a group would double the round trips of most calls.
        is_group = path in self.catalog.groups
        return upwell.Group(self.cluster._session, path) if is_group else self.cluster[path]

    def __getattr__(self, name):
        return lambda path, *arguments: getattr(self._open(path), name)(*arguments)

    def edit(self, *edits):
        """In one commit, as `to_upwell` and the commands do."""

        def build(draft):
            for name, path, *more in edits:
                if name == "create_group":
                    draft.edits.create_group(path, {"upwell:steps": more[0]} if any(more) else {})
                elif name == "create_array":
                    options = dict.fromkeys(OPTIONS) | _array(path, *more)
                    draft.edits.create_array(make_spec(path, **options))
                else:
                    getattr(draft.edits, {"delete": "remove"}.get(name, name))(path, *more)

        commit(self.cluster._session, build)

    def create_group(self, path, steps=None):
        self.cluster.create_group(path, steps=steps)

    def create_array(self, path, dim, length):
        self.cluster.create_array(path, **_array(path, dim, length))

    def delete(self, path):
        self.cluster.delete(path)

    def rename(self, old, new):
        self.cluster.rename(old, new)

    def restore(self, old, new):
        command(self.cluster, "restore", self.backup, old, "--as", new)

    def set_cycles(self, path, form, steps=None, members=(), count=None):
        self._open(path).set_cycles(form, steps=steps, members=members, count=count)

    def _dim(self, path):
        catalog = self.catalog
        return catalog.dim(path) if path in catalog.groups else catalog.arrays[path].dim

    def append(self, path, count, with_late=False):
        given, inner = {}, self.catalog.below(path, dim := self._dim(path))
        covers = self.catalog.cover(path, dim)
        for one in Commit(self.catalog).given(path, with_late) if covers else inner:
            array = self.catalog.arrays[one]
            given[one[len(path) + 1 :]] = values(array, range(array.length, array.length + count))
        self._open(path).append(given)

    def resize(self, path, length):
        self._open(path).resize(**{self._dim(path): length})

    def write(self, path, step):
        self._open(path)[step] = values(self.catalog.arrays[path], [step])[0]

    def retain(self, path, steps):
        named = {"dim": self._dim(path)} if path in self.catalog.arrays else {}
        self._open(path).retain(steps, **named)

    def drop(self, path, start, stop):
        self._open(path).drop(**{self._dim(path): slice(start, stop)})


def _steps(runs):
    return sum(first(run.stop) - first(run.start) for run in runs)


class Store:
    def __init__(self, cluster, user=None, backup=None):
        self.cluster, self.user, self.backup = cluster, user, backup

    def call(self, catalog, name, arguments, is_restricted):
        client = Client(self.user if is_restricted else self.cluster, catalog, self.backup)
        try:
            return getattr(client, name)(*arguments)
        except NO_REFUSALS as error:
            raise Finding("a call failed", repr(error)) from error
        except REFUSALS as error:
            raise Refusal(error) from error

    def look(self, root):
        listing = self.cluster._session.list(root)
        groups = {path: is_finished(attributes) for path, attributes in listing.groups.items()}
        return groups, {
            one.spec.name: Facts(
                one.spec.shape[0], one.retained_steps or 0, one.late,
                _steps(one.published), _steps(one.dropped),
            )
            for one in listing.arrays
        }  # fmt: skip


def prepare(cluster, scratch):
    """Backs up what a few fixed sequences leave, for all others to restore from."""
    library = Catalog()
    for seed in LIBRARY_SEEDS:
        world = World(Store(cluster), f"library{seed}")
        for step in world.sequence(seed):
            world.perform(step)
        library.groups |= world.catalog.groups
        library.arrays |= world.catalog.arrays
    command(cluster, "backup", backup := Path(scratch, "backup"))
    return cluster.address, library, backup


@contextlib.contextmanager
def worlds(scratch, address, library, backup):
    cluster, root = upwell.connect(address), f"world-{Path(scratch).name}"
    rights = [f"--{right}={root}/{path}" for path in RIGHTS for right in ("read", "write")]
    command(cluster, "user", "add", root, "--out", Path(scratch, "user"), *rights)
    store = Store(cluster, upwell.connect(address, credentials=Path(scratch, "user")), backup)

    def new_world():
        world = World(store, root, library, has_user=True)
        world.cleanup.callback(cluster.delete, root)
        return world

    yield new_world
