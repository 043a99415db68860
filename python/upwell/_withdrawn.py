"""Which steps each group of a tree has withdrawn."""

import contextlib

from upwell import _native
from upwell._catalog import Contents
from upwell.errors import NotFound

Withdrawn = dict[str, list[_native.Range]]  # By dimension.


def withdrawn_steps(root: Contents) -> dict[str, Withdrawn]:
    """By relative path. Groups that share their steps with one above them have the same."""
    found: dict[str, Withdrawn] = {path: {} for path, _ in root.walk()}
    infos = [info for _, group in root.walk() for info in group.arrays.values()]
    for dim in {info.spec.order for info in infos if info.withdrawn}:
        for path, group in root.walk():
            if dim in found[path] or dim not in group.sizes():
                continue
            with contextlib.suppress(NotFound):  # It orders none of this group's arrays.
                runs = _native.GroupSteps.of(group.listing(), dim).withdrawn
                for inner in group.groups_sharing(dim, path):
                    found[inner][dim] = runs
    return found
