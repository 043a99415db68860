"""A Slurm cluster on one machine. Each host has a network, a name and processes of its own."""

import os
import subprocess

from harness import BINARY, wait_until

CONFIG = """
ClusterName=local
SlurmctldHost=control
SlurmUser=root
AuthType=auth/none
CredType=cred/none
ProctrackType=proctrack/linuxproc
MpiDefault=none
SelectType=select/cons_tres
SlurmdParameters=config_overrides
SlurmdTimeout=10
MessageTimeout=3
StateSaveLocation={dir}
SlurmctldLogFile={dir}/control.log
SlurmdLogFile={dir}/%n.log
SlurmdSpoolDir=/var/tmp
SlurmctldPidFile=/var/tmp/pid
SlurmdPidFile=/var/tmp/pid
ReturnToService=2
NodeName=n[1-{count}] CPUs=2
PartitionName=all Nodes=ALL Default=YES
"""

# Runs as a host's first process, with its name and its directory. It waits for its network.
BOOT = """
set -e
hostname $0; mount --bind $1/hosts /etc/hosts; mount --bind $1/$0 /var/tmp; ip link set lo up
echo; read
"${@:2}" & while :; do wait; sleep 1; done
"""


class LocalSlurm:
    """Hosts are "control", and "n1" onwards. A host's /var/tmp is `dir / name`."""

    def __init__(self, directory, count):
        self.dir = directory
        self.names = ["control", *(f"n{i + 1}" for i in range(count))]
        self.hosts = {}
        (directory / "slurm.conf").write_text(CONFIG.format(dir=directory, count=count))
        lines = [f"10.9.0.{i + 1} {name}\n" for i, name in enumerate(self.names)]
        (directory / "hosts").write_text("127.0.0.1 localhost\n" + "".join(lines))
        self.environment = os.environ | {
            "SLURM_CONF": str(directory / "slurm.conf"),
            "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
        }

    def boot(self, name):
        (self.dir / name).mkdir(exist_ok=True)
        spaces = ["--net", "--uts", "--pid", "--mount-proc", "--kill-child"]
        daemon = "slurmctld" if name == "control" else "slurmd"
        host = self.hosts[name] = subprocess.Popen(
            ["unshare", *spaces, "bash", "-c", BOOT, name, self.dir, daemon, "-D"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            env=self.environment,
        )
        assert host.stdout.readline()
        if name == "control":
            self.run("ip link add eth0 type bridge")
        else:
            self.run(f"ip link add {name} master eth0 up type veth peer eth0 netns {host.pid}")
        address = f"10.9.0.{self.names.index(name) + 1}/24"
        self.run(f"ip address add {address} dev eth0 && ip link set eth0 up", name)
        host.stdin.write(b"\n")
        host.stdin.close()

    def boot_all(self):
        for name in self.names:
            if name not in self.hosts:
                self.boot(name)
        wait_until(lambda: self.run("sinfo --noheader --format %t", check=False) == "idle")

    def fail(self, *names):
        """As in a power cut: the hosts fall silent, and then their processes end."""
        for name in names:
            self.run(f"ip link delete {name}")
        for name in names:
            self._end(name)

    def destroy(self):
        for name in list(self.hosts):
            self._end(name)

    def _end(self, name):
        host = self.hosts.pop(name)
        host.kill()
        host.wait()
        host.stdout.close()

    def run(self, script, on="control", check=True):
        enter = ["nsenter", f"--target={self.hosts[on].pid}", "--net", "--uts", "--mount"]
        command = [*enter, f"--wd={self.dir}", "bash", "-c", script]
        done = subprocess.run(command, capture_output=True, text=True, env=self.environment)
        assert not check or done.returncode == 0, f"{script}: {done.stderr}"
        return done.stdout.strip()
