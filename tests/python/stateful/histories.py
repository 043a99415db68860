"""Random mistakes, purges and reverts by an admin and by a user who may write one of three groups.

A time shows all that was there or is refused, the user changes nothing in the other groups or in
their moments, and the undo of a revert restores every group.
"""

import contextlib
import time
from collections import Counter
from random import Random

import upwell

OWN, *OTHERS = TOPS = ("own", "prod", "cases")
REFUSALS = (upwell.NotFound, upwell.AlreadyExists, upwell.InvalidArgument, upwell.PermissionDenied)
STEPS = 50


def cells_in(group, top):
    return {f"{top}/{path}": group[path][...].tolist() for path in group.list()}


class Story:
    def __init__(self, admin, user, seed):
        self.admin, self.user, self.random = admin, user, Random(seed)
        self.told, self.counts, self.times = [], Counter(), []
        for top in TOPS:
            with contextlib.suppress(upwell.NotFound):
                admin.delete(top)
            admin.purge(top)
            admin.create_group(top)
        self.calls = [self.write] * 3 + [self.rename] * 5 + [self.revert] * 3 + [self.delete]
        self.is_lossy = seed % 2 == 1
        if self.is_lossy:
            self.calls += [self.purge, self.keep]

    def play(self):
        for _ in range(STEPS):
            call, by_user = self.random.choice(self.calls), self.random.random() < 0.3
            self.told.append([call.__name__, "by the user" if by_user else "by the admin"])
            before = by_user and self.others()
            try:
                call(self.user if by_user else self.admin, (OWN,) if by_user else TOPS)
                self.counts[call.__name__] += 1
            except REFUSALS as refusal:
                self.told[-1].append(str(refusal))
            assert not by_user or self.others() == before, f"{self}"
            self.times.append((time.time(), self.present(), len(self.told)))
            self.check_a_time()
        return self.counts

    def __repr__(self):
        return "\n".join(f"{i} {' '.join(words)}" for i, words in enumerate(self.told, 1))

    def present(self):
        return {path: self.admin[path][...].tolist() for path in self.admin.list()}

    def others(self):
        seen = {path: cells for path, cells in self.present().items() if not path.startswith(OWN)}
        for top in OTHERS:
            for moment in self.admin.history(top):
                with contextlib.suppress(upwell.NotFound):
                    seen[top, moment] = self.admin.open(top, at=moment).list()
        return seen

    def name(self, tops, depths, is_new=False):
        parts = [self.random.choice(names) for names in (tops, "gh", "ab")]
        known = [path for _, held, _ in self.times[-3:] for path in held if path.startswith(tops)]
        if known and not is_new:
            parts = self.random.choice(known).split("/")
        self.told[-1].append(name := "/".join(parts[: self.random.choice(depths)]))
        return name

    def write(self, cluster, tops):
        if (name := self.name(tops, [3], is_new=True)) not in cluster:
            cluster.create_array(name, 2, "int32")
        cluster[name][:] = len(self.told)

    def rename(self, cluster, tops):
        depths = [self.random.choice([2, 3])]
        old, new = self.name(tops, depths), self.name(tops, depths, is_new=True)
        cluster.rename(old, new, replace=self.random.random() < 0.3)

    def delete(self, cluster, tops):
        cluster.delete(self.name(tops, [2, 3]))

    def purge(self, cluster, tops):
        cluster.purge(self.name(tops, [1, 2, 2, 3, 3]))

    def keep(self, cluster, tops):
        self.told[-1].append(str(length := self.random.choice([None, "7d"])))
        cluster[self.name(tops, [2, 3])].keep_history(length)

    def revert(self, cluster, tops):
        if not (moments := cluster.history(name := self.name(tops, [1, 1, 2, 3]))):
            raise upwell.NotFound("it has no moment")
        self.told[-1].append(f"to before it {(moment := self.random.choice(moments)).what}")
        states = [self.present()]
        cluster.revert(name, at=moment)
        states.append(self.present())
        if any(not path.startswith(name) for path in states[0].keys() ^ states[1].keys()):
            self.counts["a revert reaches outside"] += 1
        for turn in range(self.random.randrange(4)):
            self.told[-1].append("and back")
            try:
                cluster.revert(name, at=cluster.history(name)[0])
            except REFUSALS as refusal:
                raise AssertionError(f"{self}") from refusal
            assert self.present() == states[turn % 2], f"{self}"

    def check_a_time(self):
        then, held, turn = self.random.choice(self.times)
        groups = sorted({path.rsplit("/", up)[0] for path in held for up in (1, 2)})
        for group in self.random.sample(groups, min(len(groups), 2)):
            try:
                shown = cells_in(self.admin.open(group, at=then), group)
            except upwell.NotFound as refusal:
                assert self.is_lossy or "share one moment" in str(refusal), f"{self}\n{turn}"
                continue
            expected = {path: held[path] for path in held if path.startswith(group)}
            if self.counts["keep"]:  # A moment lacks what keeps no history.
                expected = {path: expected[path] for path in expected.keys() & shown}
            assert {path: shown.get(path) for path in expected} == expected, f"{self}\n{turn}"
            self.counts["a time is answered"] += 1
