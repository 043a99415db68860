"""Pauses of whole machines, with their nodes, the readers and their clocks."""

import atexit
import subprocess
import time

import harness
from harness import free_ports, wait_until

MACHINE_FAULTS = ["freeze_machine"]


class Machines:
    machines = None  # The processes of each.

    def add_machines(self):
        """The nodes of `upwell up` are the first machine. Two more get two nodes each."""
        count, self.machines = len(self.nodes()), [[*map(self.cluster.pid, self.nodes())]]
        for name in "second", "third":
            self.machines.append([])
            for number in 1, 2:
                words = [harness.BINARY, "node", "--config", self.cluster.dir / "upwell.toml"]
                words += ["--dir", self.cluster.dir / f"{name}-{number}", f"--machine={name}"]
                words += [f"--listen=127.0.0.1:{free_ports(1)}", "--http=off"]
                with (self.cluster.dir / "logs" / f"{name}-{number}.log").open("w") as log:
                    node = subprocess.Popen(words, stdout=log, stderr=log)
                atexit.register(node.kill)
                self.machines[-1].append(node.pid)
        self.cluster.run("status", "--wait=2min")
        wait_until(
            lambda: sum(n["shards_owned"] > 0 for n in self.status()["nodes"]) == count + 4, 120
        )
        self.await_health()

    def freeze_machine(self):
        """The writers run elsewhere, and go on once the machine's nodes are given up."""
        if not self.machines:
            self.add_machines()
        self.victims.append(f"machine-{(number := self.rng.randrange(len(self.machines)))}")
        readers = [process.pid for process in self.load.readers()]
        with self.clocks.frozen([*self.machines[number], *readers]):
            time.sleep(2)
            self.linger()
        self.load.wake_sleepers()
