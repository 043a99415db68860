"""Two machines fail together, each a node and a member of etcd, in a cluster with three copies."""

import shutil

from harness import wait_until

DOUBLE_FAULTS = ["kill_two_machines", "pause_two_machines", "wipe_two_machines", "change_copies"]
DOUBLE_CUT = "cut_two_machines"


class Doubles:
    def two_machines(self):
        """The names of two nodes, one of them the committer, and of two members of etcd."""
        wait_until(lambda: self.status()["spare_failures"] == 2)
        nodes = self.committer()
        nodes += self.pick(among=[name for name in self.notaries() if name not in nodes])
        return nodes, self.pick(2, self.etcd())

    def kill_two_machines(self):
        nodes, members = self.two_machines()
        with self.down(nodes + members):
            self.load.await_progress()

    def pause_two_machines(self):
        nodes, members = self.two_machines()
        with self.paused(nodes + members):
            self.linger()
            self.load.await_progress()

    def wipe_two_machines(self):
        nodes, members = self.two_machines()
        with self.down(nodes + members):
            for name in nodes + members:
                shutil.rmtree(self.cluster.dir / name)
            self.load.await_progress()

    def cut_two_machines(self):
        self.separate_groups(self.nodes() + self.etcd())
        nodes, members = self.two_machines()
        others = [name for name in self.cluster.processes() if name not in nodes + members]
        cuts = (nodes + members, others), (others, nodes + members)
        self.sever(*cuts, wait=lambda: (self.linger(), self.load.await_progress()))

    def change_copies(self):
        for copies in 2, 3:
            self.cluster.run("rebalance", f"--copies={copies}", "--timeout=2min")
            self.load.await_progress()
