"""Random overwrites, renames, deletions, purges and reverts. Arguments: first seed, seconds.

A time must be refused, or show the cells of that time. A revert must give what `open` shows, and
its undo must restore every name.
"""

import itertools
import random
import sys
import time

import lib

import upwell

REFUSALS = (upwell.NotFound, upwell.InvalidArgument, upwell.AlreadyExists)


def cells(node, name):
    if isinstance(node, upwell.Array):
        return {name: node[:].tolist()}
    return {k: v for child in node for k, v in cells(node[child], f"{name}/{child}").items()}


class Story:
    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, random.Random(seed)
        self.tops = [f"{top}{seed}" for top in "gh"]
        self.groups = self.tops + [f"{top}/s" for top in self.tops]
        self.arrays = [f"{group}/{leaf}" for group in self.groups for leaf in "ab"]
        self.log, self.past, self.forgets = [], [], seed % 2

    def state(self):
        tops = [top for top in self.tops if top in self.cluster]
        return {k: v for top in tops for k, v in cells(self.cluster[top], top).items()}

    def change(self, value):
        cluster, pick = self.cluster, self.random.choice
        kind = pick(
            ["write"] * 5
            + ["rename"] * 3
            + ["delete"]
            + ["purge", "none", "day", "day"] * self.forgets
        )
        names = self.arrays if kind == "write" else pick([self.arrays, self.groups])
        name, other = pick(names), pick(names)
        if kind == "write" and name in cluster:
            cluster[name][pick(range(3))] = value
        elif kind == "write":
            cluster.create_array(name, 3, "int32", dims="x", chunks=(1,))[:] = value
        elif kind == "rename":
            cluster.rename(name, other, replace=True)
        elif kind in ("delete", "purge"):
            getattr(cluster, kind)(name)
        else:
            cluster[name].keep_history(None if kind == "none" else "1d")
        self.log.append(f"{value} {kind} {name} {other if kind == 'rename' else ''}")

    def look_back(self, value):
        cluster = self.cluster
        index, at, then = self.random.choice(self.past[-10:])
        name = self.random.choice(self.groups + list(then))
        shown = cells(cluster.open(name, at=at), name)
        then = {k: v for k, v in then.items() if f"{k}/".startswith(f"{name}/")}
        if any(shown.get(k, v if self.forgets else None) != v for k, v in then.items()):
            return f"{name} after {index} was {then}, but shows {shown}"
        if self.random.random() < 0.6:
            return None
        before, now = self.state(), time.time()
        cluster.revert(name, at=at)
        self.log.append(f"{value} revert {name} to {index}")
        after = self.state()
        if any(after.get(k) != v for k, v in shown.items()):
            return f"the revert gives {after}, and not {shown}"
        if self.random.random() < 0.5:
            cluster.revert(name, at=now)
            self.log.append("undo")
            if self.state() != before:
                return f"the undo gives {self.state()}, and not {before}"
        return None

    def run(self):
        for value in range(40):
            for act in (self.change, self.look_back, self.look_back):
                try:
                    if wrong := act(value):
                        print("; ".join(self.log), "\n =>", wrong, flush=True)
                        return True
                except REFUSALS:
                    pass
                if act == self.change:
                    self.past.append((value, time.time(), self.state()))
        return False


def shows_bug(cluster, _):
    end, bad = time.time() + float(sys.argv[2]), []
    for seed in itertools.takewhile(lambda _: time.time() < end, itertools.count(int(sys.argv[1]))):
        bad += [Story(cluster, seed).run()]
    print(len(bad), "stories,", sum(bad), "wrong")
    return any(bad)


lib.main(shows_bug)
