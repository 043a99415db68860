"""Readers that stay open, snapshots, backups and exports."""

import copy
import dataclasses

import xarray as xr

import upwell
from stateful import checks
from stateful.looking import variable_of
from stateful.model import ADDED, VARIABLES, Finding, Run, is_below
from stateful.operations import making
from stateful.operations.drawing import can_join, handle_of, is_plain, join, operation, some_run


def _check_copy(world, run, data, name):
    """One variable of a dataset that was opened or exported. Gives its values."""
    seen = variable_of(data[name])
    checks.check_labels(world, name, seen)
    if strange := set(seen.cells.values()) - run.ever_held:
        raise Finding("another dataset's cells", f"{name} has {strange}")
    return set(seen.cells.values())


def _published_values(world, run, name):
    variables = world.variables(run)
    steps = (world.published(run) & variables[name].published).difference(
        *(seen.dropped for seen in variables.values())
    )
    return {value for at, value in variables[name].cells.items() if at[0] in steps}


def _check_product(world, run, data):
    """It has what is published, and nothing that was withdrawn."""
    for name in [name for name in world.variables(run) if "/" not in name]:
        if name not in data:
            raise Finding("a variable is left out", name)
        values = _check_copy(world, run, data, name)
        if withdrawn := values & run.withdrawn_values:
            raise Finding("withdrawn cells are shown", f"{name} has {withdrawn}")
        if lacking := _published_values(world, run, name) - values:
            raise Finding("published cells are left out", f"{name} lacks {lacking}")


@operation(2, "readers", "restarts")
def open_dataset(world, random):
    if not (run := some_run(world, random, lambda run: run.style != "ahead")):
        return
    source = random.choice([handle_of(world, random, run), world.cluster.url(run.path)])
    published = random.random() < 0.7

    def call():
        data = xr.open_dataset(source, engine="upwell", published=published, cache=False)
        world.kept.setdefault("open", []).append((run, data, run.path))
        if published and is_plain(world, run):
            _check_product(world, run, data)

    with world.doing("open_dataset", f"{source} of {run.path}, published={published}"):
        lead, variables = world.lead(run), world.variables(run).values()
        same_drops = all(seen.dropped <= lead.dropped for seen in variables)
        world.accepts(call, ordinary=is_plain(world, run) and same_drops)


@operation(4, "readers", "restarts")
def read_open_dataset(world, random):
    for run, data, path in world.kept.get("open", [])[-2:]:
        name = random.choice([name for name in data.data_vars if name in VARIABLES[:2]])
        with world.doing("read of an open dataset", f"{name}, opened as {path}"):
            world.accepts(lambda: _check_copy(world, run, data, name), False)  # noqa: B023


@operation(0.7, "readers")
def export(world, random):
    run = some_run(world, random, lambda run: run.style != "ahead" and world.lead(run).hours)
    if not run:
        return
    file = world.scratch / f"{len(world.story)}{random.choice(['.nc', '.nc', '.nc', '.zarr'])}"
    source, variables = handle_of(world, random, run), world.variables(run).values()
    whole = not run.withdrawn_hours and not any(seen.dropped for seen in variables)
    with world.doing("export", f"{run.path} to {file.suffix}"):
        call = lambda: upwell.export_files(source, file, workers=1)
        if world.accepts(call, ordinary=whole and is_plain(world, run)):
            zarr = {"engine": "zarr", "consolidated": False}
            options = zarr if file.suffix == ".zarr" else {"engine": "netcdf4"}
            with xr.open_dataset(file, **options) as data:
                _check_product(world, run, data)


@operation(1, "readers")
def take_snapshot(world, random):
    if not (run := some_run(world, random)):
        return
    name, group = f"{world.root}-{len(world.story)}", handle_of(world, random, run)
    world.attempt("snapshot", run.path, lambda: group.snapshot(name), ordinary=True, expires=False)
    world.cleanup.callback(world.cluster.delete_snapshot, name)
    held = {path: seen for path, seen in world.view.items() if is_below(path, run.path)}
    world.kept.setdefault("snapshots", []).append((name, run.path, held))


@operation(2, "readers")
def read_snapshot(world, random):
    for name, path, held in world.kept.get("snapshots", [])[-2:]:
        with world.doing("read of a snapshot", path):
            if (view := world.eyes.look(path, name)[0]) != held:
                raise Finding("a snapshot changed", f"{view} was {held}")


def _copy_of(node, **changes):
    sets = {key: copy.copy(value) for key, value in vars(node).items() if isinstance(value, set)}
    return dataclasses.replace(node, **sets | changes)


@operation(0.5, "backups")
def back_up(world, random):
    if world.runs and len(backups := world.kept.setdefault("backups", [])) < 2:
        folder = world.scratch / f"backup-{len(backups)}"
        call = lambda: world.command("backup", folder)
        world.attempt("backup", folder.name, call, ordinary=True, expires=False)
        backups.append((folder, world.view, [_copy_of(node) for node in world.nodes]))


def _some_backup(world, random):
    """Backups are slow, so only now and then is one made for the occasion."""
    if not world.kept.get("backups") and random.random() < 0.3:
        back_up(world, random)
    return random.choice(world.kept.get("backups") or [None])


def _restoring(view, old, new):
    return {new + path[len(old) :]: seen for path, seen in view.items() if is_below(path, old)}


@operation(2.5, "backups")
def restore(world, random):
    """A run or a folder, under its own name or another."""
    if len(world.runs) > 6 or not (found := _some_backup(world, random)):
        return
    backup, view, nodes = found
    missing = [node for node in nodes if node.path not in world.paths]
    node = random.choice(missing if missing and random.random() < 0.6 else nodes)
    old = node.path
    new = old if node in missing or random.random() < 0.1 else f"{world.root}/r{len(world.story)}"
    copies = [
        _copy_of(one, path=new + one.path[len(old) :]) for one in nodes if is_below(one.path, old)
    ]

    def then():
        world.nodes += copies
        if isinstance(node, Run):
            copies[0].restored = True
            if target and target.window is not None and node.window is None:
                copies[0].window = 0

    target = world.at(new.rpartition("/")[0])
    if world.attempt(
        f"restore of a {type(node).__name__.lower()}", f"{old} as {new} from {backup.name}",
        lambda: world.command("restore", backup, old, "--as", new), then=then,
        ordinary=new not in world.paths,
        restores=_restoring(view, old, new), expires=False,
    ):  # fmt: skip
        for one in copies:
            one.handle = world.cluster[one.path]
            if isinstance(one, Run):
                making.open_handles(world, one)


@operation(1.5, "backups")
def restore_variable(world, random):
    """Into a run that lacks it, whose dates may differ."""
    if not (found := _some_backup(world, random)):
        return
    backup, view, nodes = found
    if not (paths := [path for path, seen in view.items() if seen.name in ("t850", *ADDED)]):
        return
    old = random.choice(paths)
    run = world.run_of(old) if random.random() < 0.6 else some_run(world, random)
    if run and view[old].name in world.variables(run):
        making.delete_from(world, run, view[old].name)
    if not (run and run.path and can_join(world)(run)):
        return
    new, source = (
        f"{run.path}/{view[old].name}",
        next(n for n in nodes if old.rpartition("/")[0] == n.path),
    )
    promise = {"restores": _restoring(view, old, new), "expires": False}
    is_running = bool(world.lead(run).published)

    def then():
        run.odd = True
        run.given_up |= source.given_up
        join(run, view[old].name, is_running)
        run.withdrawn |= {
            (view[old].name, hour) for hour in run.withdrawn_hours | source.withdrawn_hours
        }

    call = lambda: world.command("restore", backup, old, "--as", new)
    world.attempt(
        "restore of an array", f"{old} as {new} from {backup.name}", call, then=then, **promise
    )
