"""A forecast that changes at random, and checks of its mirror that use none of its code."""

import contextlib
import itertools
import os
import re
from unittest import mock

import icechunk
import numpy as np
import zarr
from obstore.store import S3Store
from zarr.storage import ObjectStore

import upwell
from upwell._files.bucket import Bucket
from upwell._mirror.directory import Directory

MISSING = "upwell_missing_steps"
UNITS = {"units": "hours since 2027-01-06"}


def new_run(store, name, *hours, chunks=(1, 2, 3)):
    run = store.create_group(name)
    run.create_array("time", 0, "int64", dims="time", attrs=UNITS)
    run.create_array("sst", (0, 3, 3), "float32", dims=("time", "y", "x"), chunks=chunks)
    for hour in hours:
        run.append({"time": hour, "sst": np.full((3, 3), hour)})
    return run


def s3_store(url):
    endpoint = os.environ["AWS_ENDPOINT_URL_S3"]
    return S3Store.from_url(url, endpoint=endpoint, client_options={"allow_http": True})


def repository(target):
    if not str(target).startswith("s3://"):
        return icechunk.Repository.open(icechunk.local_filesystem_storage(str(target)))
    bucket, _, prefix = target.removeprefix("s3://").partition("/")
    storage = icechunk.s3_storage(
        bucket=bucket, prefix=prefix, endpoint_url=os.environ["AWS_ENDPOINT_URL_S3"],
        region="us-east-1", allow_http=True, force_path_style=True, from_env=True,
    )  # fmt: skip
    return icechunk.Repository.open(storage)


def store_of(target, is_icechunk=False):
    if is_icechunk:
        return repository(target).readonly_session("main").store
    is_s3 = str(target).startswith("s3://")
    return ObjectStore(s3_store(target), read_only=True) if is_s3 else target


def of_copy(store, consolidated=None):
    """By path: attributes, and for an array also its cells and the steps that it calls missing."""
    root = zarr.open_group(store, mode="r", use_consolidated=consolidated)
    found = {"": (dict(root.attrs),)}
    for path, node in root.members(max_depth=None):
        found[path] = (attrs := dict(node.attrs),)
        if isinstance(node, zarr.Array):
            runs = re.findall(r"time=(\d+):(\d+)", attrs.pop(MISSING, ""))
            attrs.pop("_FillValue", None)
            found[path] += (node[...], {s for run in runs for s in range(*map(int, run))})
    return found


def of_source(group, at=""):
    """The same, as it should be."""
    children = {name: group[name] for name in group}
    found = {at: (dict(group.attrs),)}
    if "sst" in children:
        runs = group._session.list(children["sst"].name).arrays[0].published
        published = {step for run in runs for step in range(run.start, run.stop)}
    for name, child in children.items():
        path = f"{at}/{name}".lstrip("/")
        if isinstance(child, upwell.Group):
            found |= of_source(child, path)
        elif "time" not in child.dims:
            found[path] = (dict(child.attrs), child[...], set())
        else:
            steps = range(max(published, default=-1) + 1)
            shown = set(steps if name == "time" else published).difference(*child.dropped)
            cells = np.full((len(steps), *child.shape[1:]), child.fill_value)
            for step in shown:
                cells[step] = child[step]
            found[path] = (dict(child.attrs), cells, set(steps) - shown)
    return found


def check_no_half_step(seen, states):
    """Each cell that a reader is shown was once shown in the source, under the same time."""
    for path, (_, *array) in seen.items():
        group, _, name = path.rpartition("/")
        if name != "sst":
            continue
        (cells, missing), times = array, f"{group}/time".lstrip("/")
        assert len(cells) == len(seen[times][1])
        for step in set(range(len(cells))) - missing:
            fits = [
                np.isclose(state[path][1][step], cells[step], 0, 0, equal_nan=True)
                for state in states
                if path in state and step < len(state[path][1]) and step not in state[path][2]
                if state[times][1][step] == seen[times][1][step]
            ]
            assert np.any(fits, axis=0).all(), (path, step, cells[step])


def on_other_machines(monkeypatch, silent=False):
    """Each export or mirror seems to have its own. A `silent` one renews as if it were paused."""
    monkeypatch.setattr("upwell._files.claiming._machine", lambda: os.urandom(8).hex())
    for name, value in (
        {"RENEW_EVERY_S": 1e6, "LEASE_S": 0, "SILENCE_S": 0}.items() if silent else ()
    ):
        monkeypatch.setattr(f"upwell._files.claiming.{name}", value)


class Killed(BaseException):
    pass


@contextlib.contextmanager
def watched(kill_at=None):
    """Lists the keys that are put or deleted. From that many on, every such call fails instead."""
    keys, count = [], itertools.count()

    def note(key):
        if kill_at is not None and next(count) >= kill_at:
            raise Killed
        keys.append(key)

    def before(real):
        return lambda self, key, *more, **named: note(key) or real(self, key, *more, **named)

    def each(real):
        return lambda self, given: [note(key) or real(self, [key]) for key in given]

    wrappers = [(kind, "put", before) for kind in (Directory, Bucket)]
    wrappers += [(kind, "delete", each) for kind in (Directory, Bucket)]
    wrappers += [(Bucket, "swap", before), (Bucket, "copy", before)]
    wrappers += [(icechunk.Session, "flush", before)]
    wrappers += [(icechunk.Repository, "reset_branch", before)]
    with contextlib.ExitStack() as stack:
        for kind, name, wrap in wrappers:
            stack.enter_context(mock.patch.object(kind, name, wrap(getattr(kind, name))))
        yield keys


def survives(kill_at, call):
    with contextlib.suppress(Killed), watched(kill_at):
        call()
        return True
    return False


class Story:
    """Cycles of which two finished ones are kept. No value is written twice."""

    def __init__(self, store, name, seed):
        self.store, self.random = store, np.random.default_rng(seed)
        self.numbers, self.root = itertools.count(1), store.create_group(name)
        self.root.set_cycles("run%n")
        self.root.retain_cycles(2)
        self.root.create_array("depth", (2, 2), "int16", dims=("a", "b"), chunks=(2, 3))
        self.new_cycle(None)

    def step(self):
        moves = [self.append] * 4 + [self.overwrite] * 3
        moves += [self.drop, self.retain, self.restart, self.half_step, self.skip_step]
        moves += [self.new_cycle, self.rerun, self.finish, self.attribute, self.static]
        moves += [self.rename, self.delete, self.extra, self.flush]
        if not self.root.cycles:
            self.new_cycle(None)
        self.random.choice(moves)(self.root[str(self.random.choice(self.root.cycles))])

    def _some_step(self, run):
        return int(self.random.integers(run["sst"].shape[0]))

    def append(self, run):
        number = next(self.numbers)
        run.append({"time": number, "sst": np.full((3, 3), number)})

    def overwrite(self, run):
        value = self.random.choice([np.nan, next(self.numbers), next(self.numbers)])
        with contextlib.suppress(upwell.Dropped):
            run["sst"][self._some_step(run), self.random.integers(3) :] = value

    def drop(self, run):
        run.drop(time=self._some_step(run))

    def retain(self, run):
        run.retain(steps=2)

    def restart(self, run):
        run.unpublish(self._some_step(run))

    def half_step(self, run):
        run.resize(time={"time": [next(self.numbers)]})
        run["sst"][-1, 0] = next(self.numbers)

    def skip_step(self, run):
        run.publish(self._some_step(run))

    def _hidden_run(self):
        chunks = [(1, 2, 3), (2, 2, 2), (4, 3, 3)][self.random.integers(3)]
        run = new_run(self.store, f"{self.root.name}/.new", chunks=chunks)
        for _ in range(3):
            self.append(run)
        return run.name

    def new_cycle(self, _):
        self.store.rename(self._hidden_run(), f"{self.root.name}/run{next(self.numbers)}")

    def rerun(self, run):
        self.store.delete(name := run.name)
        self.store.rename(self._hidden_run(), name)

    def finish(self, _):
        for cycle in self.root.cycles[-2:]:
            self.root[cycle].finish()

    def attribute(self, run):
        [self.root, run, run["sst"]][self.random.integers(3)].attrs["n"] = next(self.numbers)

    def static(self, _):
        depth = self.root["depth"]
        depth.resize(b=depth.shape[1] + 1)
        depth[self.random.integers(2), ::2] = next(self.numbers)

    def rename(self, run):
        self.store.rename(run.name, f"{self.root.name}/run{next(self.numbers)}")

    def delete(self, run):
        self.store.delete(run.name)

    def extra(self, _):
        """One name is by turns a scalar, an array, and a group with the name of Zarr's chunks."""
        if "extra" in self.root:
            self.store.delete(f"{self.root.name}/extra")
        path, shape = [("extra", ()), ("extra", 2), ("extra/c", 2)][self.random.integers(3)]
        self.root.create_array(path, shape, "int16")[...] = next(self.numbers)

    def flush(self, run):
        self.overwrite(run)
        self.store.flush()


def play(store, name, target, seed, is_icechunk, rounds):
    """Some updates are killed, and the source then changes further. Gives the group."""
    story = Story(store, name, seed)

    def update():
        upwell.mirror_files(story.root, target, icechunk=is_icechunk, workers=2)

    update()
    states = [of_source(story.root)]
    for left in reversed(range(rounds)):
        for _ in range(story.random.integers(1, 5)):
            story.step()
        states.append(of_source(story.root))
        is_whole = survives(story.random.integers(30) if left else None, update)
        seen = of_copy(store_of(target, is_icechunk))
        if is_whole:
            np.testing.assert_equal(seen, states[-1])
            del states[:-1]
        else:
            check_no_half_step(seen, states)
    np.testing.assert_equal(of_copy(store_of(target, is_icechunk), False), states[-1])
    return story.root
