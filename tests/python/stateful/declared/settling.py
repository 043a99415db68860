"""What the log does at the end of every commit, whichever call made it."""

from stateful.declared.model import NotModelled, need
from stateful.declared.rules import DIMS, ancestors, parent, within


def _mark(now, group, dim):
    now.change(group, own_dims=now.groups[group].own_dims | {dim})


def _settle_group(now, group, dim):
    """Refuses it, or gives it a run of its own, if it cannot be in the run where it lies."""
    before, holder, paths = now.before, now.holder_for(group, dim), now.directly_in(group, dim)
    lengths = {now.arrays[path].length for path in paths}
    need(len(lengths) == 1, "a group would have two lengths")
    agrees = now.arrays[now.directly_in(holder, dim)[0]].length in lengths
    former = None
    if group not in now.former and before.directly_in(group, dim):
        former = before.holder_for(group, dim)
    if former and former != holder:
        is_written = any(now.arrays[path].written for path in paths if path not in now.former)
        has_coordinate = f"{holder}/{dim}" in now.arrays
        if within(former, holder):
            is_back = has_coordinate and dim in before.groups[holder].own_dims
            if not agrees or (is_written and not is_back):
                _mark(now, group, dim)
            return
        if has_coordinate and now.directly_in(former, dim) and before.dim(former) == dim:
            need(not is_written, "a later inner coordinate would take written steps")
    if not agrees:
        need(former != holder and now.dim(holder) != dim, "a run would have two lengths")
        _mark(now, group, dim)


def _sort_into_runs(now, dim):
    for group in now.groups:
        had_coordinate = group not in now.former and f"{group}/{dim}" in now.before.arrays
        if had_coordinate and f"{group}/{dim}" not in now.arrays:
            _mark(now, group, dim)
    for group in sorted({parent(path) for path, one in now.arrays.items() if one.dim == dim}):
        _settle_group(now, group, dim)


def _admit_variable(now, path):
    """Says whether a newcomer is late, and passes on the window of one that it replaces."""
    before, array, origin, holder = now.before, now.arrays[path], now.origin(path), now.holder(path)
    stays_in_run = origin and before.holder(origin) == now.origin(holder)
    now.relabels |= bool(origin) and not (stays_in_run and f"{holder}/{array.dim}" in now)
    if path in before.arrays and parent(path) not in now.former:
        replaced = before.arrays[path]
        inherits = array.window is None and array.dim == replaced.dim
        window = replaced.window if inherits else array.window
        now.change(path, late=replaced.late, window=window)
    elif holder not in now.restored and not stays_in_run:
        run = before.directly_in(holder, array.dim) + before.run(holder, array.dim)
        pace = now.pace(path)
        run = [] if {holder, pace} & now.former.keys() else [p for p in run if within(p, pace)]
        others = [before.arrays[one] for one in run if not before.arrays[one].is_label]
        now.change(path, late=any(one.published or one.withdrawn for one in others))


def _give_cycles_their_members(now):
    for path in now.groups:
        rule = now.rule_of(path)
        if parent(path) == now.counts_cycles or (rule and path in now.former):
            members, count = (rule.members, rule.count) if rule else ((), 0)
            now.change(path, cycle_members=members, member_count=count)


def _pass_windows_to_replacements(now):
    """A group that is replaced, with its arrays, must not fall under a window that it had left."""
    before = now.before
    for path in sorted(now.former.keys() & before.groups.keys() & now.groups.keys()):
        old, is_under = (
            before.groups[path],
            any(now.groups[g].window is not None for g in ancestors(path)),
        )
        if is_under and old.window is not None and now.groups[path].window is None:
            now.change(path, window=old.window, window_dim=old.window_dim)
    replaced = [p for p in now.former if p in before.arrays and parent(p) in now.former]
    for _, paths in now.windows().values() if replaced else ():
        for path in set(paths).intersection(replaced):
            old, new = before.arrays[path], now.arrays[path]
            if new.window is None and new.dim == old.dim:
                now.change(path, window=old.window)


def _move_windows(now):
    """One must move if the commit declares it, or publishes an awaited array. It may move if
    `followers` have a part in that."""
    for owner, (steps, paths) in now.windows().items():
        awaited = now.awaited(owner)
        must = owner == now.declarer or now.publishers & awaited
        if now.followers.intersection(now.deciding(awaited)):
            must = False
        if must or (now.followers | now.publishers) & awaited:
            behind = now.behind(owner, steps)
            for path in paths:
                now.may_drop[path] = now.may_drop.get(path, 0) | behind
                if must and behind & ~now.arrays[path].dropped:
                    now.effects.add("a window drops steps")
                    now.change(path, dropped=now.arrays[path].dropped | behind)


def _expire_cycles(now):
    def finishes(cycle):
        return now.is_finished(cycle) and (cycle in now.former or not now.before.is_finished(cycle))

    expired = [
        cycle
        for path, group in now.groups.items()
        if group.kept_cycles and path not in now.former
        if path == now.counts_cycles or any(map(finishes, now.cycles(path)))
        for cycle in now.expired_cycles(path)
    ]
    need(not now.former.keys() & set(expired), "it would be deleted as it comes", "older")
    for cycle in expired:
        if any(now.rule_of(group) for group in ancestors(cycle) if group in now):
            raise NotModelled("the cycle around it is judged again only at its next change")
        if cycle in now:
            now.effects.add("a cycle expires")
            now.delete(cycle)


def settle(now):
    if now.former or len(now.arrays) != len(now.before.arrays):
        for path in now.former:
            if path in now.arrays and not now.arrays[path].is_label:
                _admit_variable(now, path)
        for dim in DIMS:
            _sort_into_runs(now, dim)
    if now.former or now.counts_cycles:
        _give_cycles_their_members(now)
        _pass_windows_to_replacements(now)
    if now.publishers or now.followers or now.declarer:
        _move_windows(now)
    if not now.restored:
        _expire_cycles(now)
