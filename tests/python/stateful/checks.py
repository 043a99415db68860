"""The two sentences, as comparisons of what was seen before a call with what is seen after it."""

from stateful.model import DAILY, Finding, Run, is_below, station


def check_labels(world, path, seen):
    """The first sentence."""
    for (step, place), value in seen.cells.items():
        written = world.labels.get(value)
        if written is None:
            raise Finding("a value that nobody wrote", f"{path}[{step}, {place}] is {value}")
        shown = (seen.name, seen.hours[step], seen.lats[place], seen.height or written.height)
        name = seen.stations[place] if seen.stations else station(written.lat)
        if shown != written or name != station(written.lat):
            raise Finding("wrong labels", f"{path}[{step}, {place}] is {written}: {shown}, {name}")
    if len(seen.published_hours) < len(seen.published):
        hours = [seen.hours[step] for step in sorted(seen.published)]
        raise Finding("a time is published twice", f"{path} has {hours}")


def _by_labels(seen, steps=None):
    return {
        (seen.hours[step], seen.lats[place], value)
        for (step, place), value in seen.cells.items()
        if steps is None or step in steps
    }


def _superseded(seen):
    """The withdrawn steps whose hour has been published again at another step."""
    steps = set(range(len(seen.hours))) - seen.published
    return {step for step in steps if seen.hours[step] in seen.published_hours}


def _newest(view, run):
    """The newest step that the model has published."""
    own = [view[path].published for name in run.own if (path := f"{run.path}/{name}") in view]
    return max(set().union(*own), default=-1)


def _expired_until(world, view, run):
    """Retention may have dropped the run's steps up to this one."""
    folder = world.folder_of(run)
    owner = run if run.window is not None or not folder else folder
    sharing = [one for one in world.members(owner) if one is run or one.window is None]
    return min(_newest(view, one) for one in sharing) - owner.window if owner.window else -1


def _check_cycle_was_old(world, run, promise, vanished):
    folder = world.folder_of(run)
    others = [one for one in world.members(folder) if one not in vanished] if folder else []
    newer = [one for one in others if one.start > run.start and not one.restored]
    if run.restored or not (promise.expires and folder and 0 < (folder.cycles or 0) <= len(newer)):
        raise Finding("a dataset went away", f"{run.path}, beside {[one.path for one in others]}")


def _check_array(world, run, path, before, after, promise, expired_until):
    name = path.removeprefix(f"{run.path}/")
    writes = {key[1:]: value for key, value in promise.writes.items() if key[0] == path}
    written = {(*key, value) for key, value in writes.items()}
    withdrawn = {hour for own, hour in run.withdrawn if own == name}
    had, has = _by_labels(before) if before else set(), _by_labels(after)
    superseded = _superseded(before) if before else set()

    freed = after.dropped - (before.dropped if before else set())
    for step in freed:
        was_withdrawn = before and step < len(before.hours) and before.hours[step] in withdrawn
        is_said = (path, step) in promise.drops or (path, step) in promise.may_drop
        if not (
            is_said or step <= expired_until or (was_withdrawn and step not in after.published)
        ):
            raise Finding("a step was dropped unasked", f"{path}, step {step} of {after.hours}")
    if kept := {step for own, step in promise.drops if own == path} - after.dropped:
        raise Finding("a step was not dropped", f"{path} has {sorted(kept)}")

    if strange := has - had - written:
        raise Finding("cells appeared unasked", f"{path} has {sorted(strange)}")
    gone_hours = {after.hours[step] for step in freed}
    stays = {cell for cell in had if cell[:2] not in writes and cell[0] not in withdrawn}
    stays -= _by_labels(before, superseded) if before else set()
    if lost := {
        cell for cell in stays - has if cell[0] not in gone_hours and cell[2] not in run.given_up
    }:
        raise Finding("cells went away", f"{path} lacks {sorted(lost)}")
    # A model that restarts from before its window passes over steps that stay dropped.
    gone = before.dropped if before else ()
    live = {hour for step, hour in enumerate(after.hours) if step not in after.dropped}
    passed = {step for step in gone if before.hours[step] in withdrawn}
    passed |= {step for step in gone if step in superseded and before.hours[step] not in live}
    expired = {after.hours[s] for s in after.dropped if s <= expired_until or s in passed}
    if lost := {cell for cell in written - has if cell[0] not in gone_hours | expired}:
        raise Finding("a write was lost", f"{path} lacks {sorted(lost)}")

    def hours(said):
        return {hour for own, hour in said if own == path}

    was, now = before.published_hours if before else set(), after.published_hours
    wanted = (was - hours(promise.withdraws)) | hours(promise.publishes)
    # An added variable is published with the model's where it has cells that were never withdrawn.
    fresh = {hour for hour, _, value in has if value not in run.withdrawn_values}
    along = fresh & {hour for own, hour in promise.publishes if is_below(own, run.path)}
    unreadable = {after.hours[step] for step in after.dropped & after.published}
    if extra := now - wanted - hours(promise.may_publish) - along - unreadable:
        raise Finding("a step was published unasked", f"{path}, hours {extra}")
    if (
        lacking := wanted
        - now
        - run.withdrawn_hours
        - {after.hours[step] for step in after.dropped}
    ):
        raise Finding("a step is not published", f"{path}, hours {lacking}")
    if stale := [c for c in _by_labels(after, after.published) if writes.get(c[:2], c[2]) != c[2]]:
        raise Finding("a published step has older cells", f"{path} has {stale}")


def check_promise(world, before, after, paths, promise):
    """The second sentence. Gives the cycles that have expired."""
    kept = dict(promise.restores)
    for path, seen in before.items():
        if not any(is_below(path, removed) for removed in promise.removes):
            moves = (
                new + path[len(old) :] for old, new in promise.moves.items() if is_below(path, old)
            )
            kept[next(moves, path)] = seen
    vanished = [node for node in world.nodes if node.path not in paths]
    for node in vanished:
        if not isinstance(node, Run):
            raise Finding("a group went away", node.path)
        _check_cycle_was_old(world, node, promise, vanished)
    for path in {*kept, *after, *(key[0] for key in promise.writes)}:
        run = world.run_of(path)
        if run is None:
            raise Finding("an array appeared unasked", path)
        if run in vanished:
            continue
        if path not in after:
            raise Finding("an array went away", path)
        expires = promise.expires and after[path].name not in DAILY
        expired_until = _expired_until(world, after, run) if expires else -1
        _check_array(world, run, path, kept.get(path), after[path], promise, expired_until)
    return vanished


def check_window(world, run):
    """A group's window covers all its variables, also those that joined it later."""
    variables = world.variables(run)
    old = set(range(max(world.published(run), default=-1) - run.window + 1))
    for name, seen in variables.items():
        if kept := old - seen.dropped:
            raise Finding("a window misses steps", f"{run.path}/{name} has {sorted(kept)}")
