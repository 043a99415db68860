"""What the log does at the end of every commit, whichever call made it."""

from stateful.declared.model import need
from stateful.declared.rules import DIMS, first, parent, within


def _mark(now, group, dim):
    now.change(group, own_dims=now.groups[group].own_dims | {dim})


def _former_holder(now, path):
    """Where the group is now that had the array's dimension. None if either is new or gone."""
    if not (origin := now.origin(path)):
        return None
    holder = now.before.holder(origin)
    return next((group for group in now.groups if now.origin(group) == holder), None)


def _sort_into_runs(now, dim):
    before = now.before
    for group in now.groups:
        if f"{now.origin(group)}/{dim}" in before.arrays and f"{group}/{dim}" not in now.arrays:
            _mark(now, group, dim)
    lengths = {}  # By holder.
    paths = [path for path, array in now.arrays.items() if array.dim == dim]
    for path in sorted(paths, key=lambda path: (path.count("/"), not now.arrays[path].is_label)):
        array, group, holder = now.arrays[path], parent(path), now.holder(path)
        if path not in now.former and (former := before.holder(path)) != holder:
            run = [one for one in before.run(former, dim) if parent(one) == group]
            has_cells = any(before.arrays[one].written for one in run)
            if within(holder, former):  # A later inner coordinate.
                need(not has_cells or before.dim(former) != dim, "it would take written steps")
            elif has_cells or f"{holder}/{dim}" not in now.arrays:
                holder = group
            if holder != group and lengths.get(holder) != array.length:
                holder = group
            if holder != now.holder(path):
                _mark(now, group, dim)
        if lengths.setdefault(holder, array.length) != array.length:
            need(holder != group and now.dim(holder) != dim, "a run would have two lengths")
            need(all(one in now.former for one in now.own(group, dim)), "a group has two lengths")
            need(lengths.setdefault(group, array.length) == array.length, "a group has two lengths")
            _mark(now, group, dim)


def _say_who_is_late(now):
    before = now.before
    for path, array in list(now.arrays.items()):
        if array.is_label:
            continue
        holder = now.holder(path)
        stays = path not in now.former and before.holder(path) == holder
        if stays or holder in now.restored:
            continue
        if path in now.former and path in before.arrays and parent(path) not in now.former:
            replaced = before.arrays[path]
            window = replaced.window if array.window is None else array.window
            now.change(path, late=replaced.late, window=window)
        elif _former_holder(now, path) != holder:
            run = [now.arrays[one] for one in now.run(holder, array.dim) if one not in now.former]
            others = [one for one in run if not one.is_label]
            now.change(path, late=any(one.published or one.withdrawn for one in others))


def _move_windows(now):
    """A declaration must move its own window. It may move those above and below."""
    for owner, (steps, paths) in now.windows().items():
        moves = owner == now.declarer or now.publishers.intersection(paths)
        if moves or (now.declarer and (within(owner, now.declarer) or within(now.declarer, owner))):
            behind = now.behind(owner, steps, paths)
            for path in paths:
                array = now.arrays[path]
                if moves:
                    now.change(path, dropped=array.dropped | behind & first(array.length))
                else:
                    now.may_drop[path] = behind


def _expire_cycles(now):
    def was_finished(cycle):
        return cycle not in now.former and now.before.is_finished(cycle)

    expired = [
        cycle
        for path, group in now.groups.items()
        if group.kept_cycles and path not in now.former
        if path == now.counts_cycles or not all(map(was_finished, now.counted_cycles(path)))
        for cycle in now.expired_cycles(path)
    ]
    for cycle in expired:
        if cycle in now:
            now.delete(cycle)


def settle(now):
    if now.former or len(now.arrays) != len(now.before.arrays):
        for dim in DIMS:
            _sort_into_runs(now, dim)
        _say_who_is_late(now)
    if now.publishers or now.declarer:
        _move_windows(now)
    _expire_cycles(now)
