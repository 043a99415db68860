"""Faults for a cluster from `upwell up`. Each method causes one, lets it last, and mends it."""

import contextlib
import ctypes
import itertools
import json
import os
import shutil
import signal
import socket
import subprocess
import time
from unittest import mock

import harness
import psutil
from doubles import Doubles
from harness import BINARY, LocalCluster, upwell, wait_until
from load import READERS_GROUP
from machines import Machines
from swaps import DIRECTORY_SWAPS, Swaps

PIDFD_GETFD = 438  # The system call.
PROCESS_FAULTS = [
    *("kill_node", "kill_committer", "kill_two_nodes", "kill_etcd", "kill_two_etcd"),
    *("kill_everything", "kill_while_joining", "pause_node", "pause_committer", "pause_etcd"),
    *("pause_writers", "pause_readers", "storm"),
]
FREEZES = ["freeze_node", "freeze_committer", "freeze_readers"]  # They stop the clock too.
DISK_FAULTS = [
    *("wipe_disk", "restore_old_disk", "truncate_disk", "corrupt_disk", "corrupt_cache"),
    *("wipe_etcd_disk", "restore_old_etcd_disk", "restore_old_etcd_disk_in_outage"),
    *("unmount_archive", "crash_without_archive", "corrupt_archive", "mislay_archive_objects"),
    *("swap_in_old_archive", "swap_in_foreign_archive", "hide_sources", *DIRECTORY_SWAPS),
]
MOVES = [
    "add_and_drain",
    "kill_while_draining",
    "abandon_drain",
    "rolling_restart",
    "rolling_upgrade",
]
ISOLATED_FAULTS = [
    "cut_node",
    "cut_committer",
    "cut_from_etcd",
    "split",
    "read_only_archive",
    "cut_readers",
    "freeze_and_cut",
    "feign_crash",
    "cut_committer_but_for_udp",
    "cut_notary_but_for_udp",
    "lose_udp",
]
# Beyond what Upwell survives. One may end a campaign: requests may then fail, but never lie.
DISASTERS = ["wipe_most_disks", "roll_back_all_disks", "delete_from_archive", "rewind_everything"]
# The errors that a fault may cause, beyond those that any may.
EXCUSES = {
    # A prepared part whose copies are all lost is refused with TimedOut, as a stale ticket.
    **{name: ["DataLoss", "StorageError", "TimedOut"] for name in DISASTERS},
    "corrupt_archive": ["DataLoss", "StorageError"],
    "mislay_archive_objects": ["DataLoss", "StorageError"],
    "hide_sources": ["DataLoss"],
    "unmount_archive": ["StorageError"],
    "crash_without_archive": ["StorageError"],
    "read_only_archive": ["StorageError"],
}


def flip_bytes(path, offsets):
    """A second call undoes the first. A file that has gone meanwhile is left alone."""
    with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
        for offset in offsets:
            if byte := os.pread(file.fileno(), 1, offset):
                os.pwrite(file.fileno(), bytes([byte[0] ^ 0x55]), offset)


def files_in(directory):
    return {path: path.stat().st_mtime_ns for path in directory.rglob("*") if path.is_file()}


def sockets_of(pid, spared):
    """Copies of the process's ends of the connections that all but the spared have made to it."""
    ends = {one.laddr for peer in spared for one in psutil.Process(peer).net_connections()}
    process = os.pidfd_open(pid)
    own = psutil.Process(pid).net_connections()
    listeners = {one.laddr for one in own if not one.raddr}
    for one in own:
        if one.raddr and one.laddr in listeners and one.raddr not in ends:
            with contextlib.suppress(OSError, ValueError):
                yield socket.socket(
                    fileno=ctypes.CDLL(None).syscall(PIDFD_GETFD, process, one.fd, 0)
                )
    os.close(process)


class Nemesis(Swaps, Machines, Doubles):
    def __init__(self, cluster, load, rng):
        self.cluster, self.load, self.rng = cluster, load, rng
        self.victims = []

    def nodes(self):
        return [name for name in self.cluster.processes() if name.startswith("node")]

    def etcd(self):
        plan = json.loads((self.cluster.dir / "cluster.json").read_text())
        return [f"etcd-{number + 1}" for number in range(len(plan["etcd"]))]

    def pick(self, count=1, among=None):
        self.victims += (names := self.rng.sample(among or self.nodes(), count))
        return names

    def status(self):
        return json.loads(self.cluster.run("status", "--json", "--timeout=2min").stdout)

    def await_health(self):
        """For two minutes in all. If that is slow, it shows why."""
        if (early := self.cluster.run("status", "--wait=15s", check=False)).returncode:
            print("After 15 s:", early.stdout.partition("\n\n")[0], early.stderr, flush=True)
            self.cluster.run("status", "--wait=105s")

    def committer(self):
        def named():
            return [f"node-{node['id']}" for node in self.status()["nodes"] if node["committer"]]

        return self.pick(among=wait_until(named))

    def notaries(self):
        return [f"node-{node['id']}" for node in self.status()["nodes"] if node.get("notary_now")]

    def linger(self):
        """From less than the time that failover takes, to more than clients wait."""
        time.sleep(self.rng.choice([0.3, 1.2, 2.5, 4]))

    def mend(self):
        self.cluster.up()

    @contextlib.contextmanager
    def down(self, names):
        self.cluster.kill(*names)
        yield self.cluster.dir / names[0]
        self.linger()
        self.mend()

    @contextlib.contextmanager
    def paused(self, names):
        pids = [self.cluster.pid(name) for name in names]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def crash(self, names):
        with self.down(names):
            pass

    def pause(self, names):
        with self.paused(names):
            self.linger()

    def kill_node(self):
        self.crash(self.pick())

    def kill_committer(self):
        self.crash(self.committer())

    def kill_two_nodes(self):
        self.crash(self.pick(2))

    def kill_etcd(self):
        self.crash(self.pick(1, self.etcd()))

    def kill_two_etcd(self):
        self.crash(self.pick(2, self.etcd()))

    def kill_everything(self):
        self.crash(self.cluster.processes())

    def kill_while_joining(self):
        """The committer dies while shards move to a node that has come back."""
        committer = self.committer()
        other = self.pick(among=[name for name in self.nodes() if name not in committer])
        self.cluster.kill(*other)
        self.linger()
        with self.meanwhile("up", "--dir", self.cluster.dir):
            wait_until(lambda: self.cluster.pid(*other))
            time.sleep(self.rng.uniform(0, 0.5))
            os.kill(pid := self.cluster.pid(*committer), signal.SIGKILL)
            wait_until(lambda: self.cluster.pid(*committer) != pid)  # `up` may start it again.
        self.mend()

    @contextlib.contextmanager
    def meanwhile(self, *words):
        """Runs a command during the block, and then interrupts it."""
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        with subprocess.Popen([harness.BINARY, *map(str, words)], **quiet) as command:
            try:
                yield
            finally:
                command.kill()

    def pause_node(self):
        self.pause(self.pick())

    def pause_committer(self):
        self.pause(self.committer())

    def pause_etcd(self):
        self.pause(self.pick(self.rng.randint(1, 3), self.etcd()))

    def pause_writers(self):
        """Their writes are left half sent, over a failover."""
        with self.paused(self.committer()):
            time.sleep(0.3)
            self.load.pause_writers(self.rng.choice([2, 6]))

    def pause_readers(self):
        """They hold cells, which are overwritten meanwhile."""
        for seconds in 0.3, 1, 3:
            self.load.pause_readers(seconds)
            time.sleep(1)

    def freeze(self, names):
        with self.clocks.frozen([self.cluster.pid(name) for name in names]):
            self.linger()
        self.load.wake_sleepers()

    def freeze_node(self):
        self.freeze(self.pick())

    def freeze_committer(self):
        self.freeze(self.committer())

    def freeze_readers(self):
        """They wake with cells that seem to have just arrived."""
        for seconds in 0.3, 1, 3:
            with self.clocks.frozen([process.pid for process in self.load.readers()]):
                time.sleep(seconds)
            time.sleep(1)

    def storm(self):
        """Pauses, crashes and restarts overlap, with no time to recover between them."""
        with contextlib.ExitStack() as stack:
            for _ in range(20):
                victim = self.rng.choice(self.nodes() + self.etcd())
                with contextlib.suppress(ProcessLookupError):
                    if (pid := self.cluster.pid(victim)) and self.rng.random() < 0.5:
                        os.kill(pid, signal.SIGKILL)
                    elif pid:
                        os.kill(pid, signal.SIGSTOP)
                        time.sleep(self.rng.uniform(0.5, 2))
                        os.kill(pid, signal.SIGCONT)
                time.sleep(self.rng.uniform(0, 0.3))
                stack.close()
                stack.enter_context(self.meanwhile("up", "--dir", self.cluster.dir))
                time.sleep(self.rng.uniform(0.2, 0.6))
        self.mend()

    def wipe_disk(self):
        with self.down(self.pick()) as disk:
            shutil.rmtree(disk)

    def wipe_etcd_disk(self):
        with self.down(self.pick(1, self.etcd())) as disk:
            shutil.rmtree(disk)

    def restore_old_disk(self):
        self.roll_back(victim := self.pick(), victim)
        self.linger()
        self.mend()

    def restore_old_etcd_disk(self):
        self.roll_back(victim := self.pick(1, self.etcd()), victim)
        self.linger()
        self.mend()

    def restore_old_etcd_disk_in_outage(self):
        """Only two members know the latest commits, and one of those gets an old disk back."""
        behind, victim, other = self.pick(3, self.etcd())
        self.cluster.kill(behind)
        self.roll_back([victim], [victim])
        self.crash([other])

    def truncate_disk(self):
        with self.down(self.pick()) as disk:
            for path in [*disk.glob("journal-*"), *disk.glob("cache-*")]:
                os.truncate(path, self.rng.randint(0, path.stat().st_size // 2))

    def scatter(self, path, most):
        """Offsets in the file, mostly near its start, where even a sparse one has data."""
        with contextlib.suppress(FileNotFoundError):
            size = path.stat().st_size
            return [int(size * self.rng.random() ** 3) for _ in range(min(most, size // 2000 + 1))]
        return []

    def corrupt_disk(self):
        with self.down(self.pick()) as disk:
            for path in [*disk.glob("journal-*"), *disk.glob("cache-*")]:
                flip_bytes(path, self.scatter(path, 100))
        # Damage may lie unnoticed. Were the other copy lost next, that would be two failures.
        self.linger()
        self.cluster.run("flush", "--timeout=2min")

    def corrupt_cache(self):
        self.cluster.run("flush", "--timeout=2min")
        for name in self.nodes():
            path = self.cluster.dir / name / "cache-blocks"
            flip_bytes(path, self.scatter(path, 2000))
        self.cluster.run("evict", "--tier=memory", "--timeout=2min")

    def corrupt_archive(self):
        """The operator then restores the objects."""
        objects = self.cluster.dir.glob("archive/shards/*/*")
        sound = {}
        for path in objects:
            if self.rng.random() < 0.3:
                with contextlib.suppress(FileNotFoundError):
                    sound[path] = path.read_bytes()
                    flip_bytes(path, self.scatter(path, 3))
        self.cluster.run("evict", "--tier=disk", check=False)
        self.linger()
        # Not by flipping them back, since the nodes may have rebuilt some.
        for path, contents in sound.items():
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                file.write(contents)

    def mislay_archive_objects(self):
        """Writes to their chunks go on, and are archived. The operator then finds the objects."""
        self.cluster.run("flush", "--timeout=2min")
        objects, moved = sorted(self.cluster.dir.glob("archive/shards/*/*")), {}
        for number, path in enumerate(self.rng.sample(objects, len(objects) // 3)):
            with contextlib.suppress(FileNotFoundError):
                moved[path] = path.rename(self.cluster.dir / f"mislaid-{number}")
        self.cluster.run("evict", "--tier=disk", check=False)
        with self.meanwhile("flush", "--cluster", self.cluster.address):
            time.sleep(6)
            self.linger()
        for path, elsewhere in moved.items():
            elsewhere.rename(path)

    @contextlib.contextmanager
    def unmounted(self):
        """An empty directory takes its place. What is written there is gone after the mount."""
        archive, away = self.cluster.dir / "archive", self.cluster.dir / "away"
        self.cluster.run("evict", "--tier=disk", "--timeout=2min")
        archive.rename(away)
        archive.mkdir(exist_ok=True)
        yield
        archive.rename(hidden := self.cluster.dir / "mount-point")
        away.rename(archive)
        shutil.rmtree(hidden)

    def unmount_archive(self):
        with self.unmounted():
            self.linger()

    def swap_in(self, other):
        """Nodes must change nothing there, even one that starts meanwhile."""
        archive, away = self.cluster.dir / "archive", self.cluster.dir / "away"
        before = files_in(other)
        self.cluster.run("evict", "--tier=disk", "--timeout=2min")
        archive.rename(away)
        other.rename(archive)
        self.cluster.kill(*self.pick())
        with self.meanwhile("up", "--dir", self.cluster.dir):
            time.sleep(6)
            self.linger()
        archive.rename(other)
        away.rename(archive)
        self.mend()
        changed = files_in(other).items() ^ before.items()
        assert not changed, f"nodes changed an archive that is not theirs: {changed}"
        shutil.rmtree(other)

    def swap_in_old_archive(self):
        old = self.cluster.dir / "old-archive"
        with self.paused(self.nodes()):
            shutil.copytree(self.cluster.dir / "archive", old)
        self.cluster.run("flush", "--timeout=2min")
        time.sleep(5)
        self.swap_in(old)

    def swap_in_foreign_archive(self):
        other = LocalCluster(self.cluster.dir.with_name("foreign"))
        try:
            other.up(nodes=2)
            other.connect().create_array("a", (64, 64), "int64", chunks=(8, 8))[:] = 1
            other.run("flush", "--timeout=2min")
        finally:
            other.down()
        self.swap_in(other.dir / "archive")
        shutil.rmtree(other.dir)

    def crash_without_archive(self):
        """Journals grow for a while, and with a small `disk` they fill. Then a disk is lost."""
        with self.unmounted():
            time.sleep(15)
            self.cluster.kill(*(victim := self.pick()))
            shutil.rmtree(self.cluster.dir / victim[0])
            self.linger()
        self.mend()

    def hide_sources(self):
        """Writes on top of them go on, and are archived."""
        if not (path := self.cluster.dir.with_name("sources") / "lasting").exists():
            return
        hidden = path.rename(path.with_name("hidden"))
        self.cluster.run("evict", "--tier=disk", check=False)
        with self.flushing():
            time.sleep(6)
        hidden.rename(path)

    def struggle(self):
        with self.meanwhile("up", "--dir", self.cluster.dir):
            time.sleep(15)

    def wipe_most_disks(self):
        self.cluster.kill(*(names := self.pick(len(self.nodes()) - 1)))
        for name in names:
            shutil.rmtree(self.cluster.dir / name)
        self.struggle()

    def roll_back(self, processes, directories):
        paths = [self.cluster.dir / name for name in directories]
        with self.paused(processes):
            for path in paths:
                subprocess.run(["cp", "-a", path, f"{path}.old"], check=True)
        self.linger()
        self.load.await_progress()
        self.cluster.kill(*processes)
        for path in paths:
            shutil.rmtree(path)
            os.rename(f"{path}.old", path)

    def roll_back_all_disks(self):
        self.roll_back(self.nodes(), self.nodes())
        self.struggle()

    def rewind_everything(self):
        """No store can notice this, and so the checker must."""
        self.roll_back(processes := self.cluster.processes(), [*processes, "archive"])
        self.load.abandon()
        self.mend()
        self.load.audit()

    def delete_from_archive(self):
        self.cluster.run("flush", "--timeout=2min")
        for path in self.cluster.dir.glob("archive/shards/*/*"):
            if self.rng.random() < 0.3:
                path.unlink(missing_ok=True)
        self.cluster.run("evict", "--tier=disk", check=False)
        self.struggle()

    def add_and_drain(self):
        self.cluster.add_node()
        self.cluster.run("rebalance", "--timeout=2min")
        self.drain(*self.pick())

    def kill_while_draining(self):
        self.cluster.add_node()
        leaver, other = self.pick(2)
        with self.meanwhile(
            "drain", leaver.removeprefix("node-"), "--cluster", self.cluster.address
        ):
            time.sleep(self.rng.uniform(0, 0.3))
            self.cluster.kill(other)
            self.linger()
        self.drain(leaver)
        self.mend()

    def abandon_drain(self):
        """Its command is killed, and then the committer. The drain must finish all the same."""
        self.cluster.add_node()
        (committer,) = self.committer()
        (leaver,) = self.pick(among=[name for name in self.nodes() if name != committer])
        number = leaver.removeprefix("node-")

        def state():
            return next((n["state"] for n in self.status()["nodes"] if str(n["id"]) == number), "")

        with self.meanwhile("drain", number, "--cluster", self.cluster.address):
            wait_until(lambda: state().startswith("drain"))
        self.cluster.kill(committer)
        wait_until(lambda: not self.cluster.pid(leaver), timeout=120)
        self.mend()
        assert not self.cluster.pid(leaver), f"the drained node is {state()} again"

    def drain(self, name):
        self.cluster.run("drain", name.removeprefix("node-"), "--timeout=2min")
        wait_until(lambda: not self.cluster.pid(name))

    def rolling_restart(self):
        for name in self.nodes():
            self.cluster.kill(name, number=signal.SIGTERM)
            self.mend()

    def upgrade_some(self):
        """Later faults meet both releases. A node that they stop comes back as the old one."""
        with mock.patch.object(harness, "BINARY", BINARY):
            for name in self.pick(len(self.nodes()) // 2 + 1):
                self.cluster.kill(name, number=signal.SIGTERM)
                self.mend()

    def rolling_upgrade(self):
        """From the last release, or else to a build with one more level. Later faults meet that."""
        harness.BINARY = (
            BINARY.with_name("upwell_next") if harness.BINARY.parent == BINARY.parent else BINARY
        )
        self.rolling_restart()

        def risen():
            nodes = [node for node in self.status()["nodes"] if node["state"] == "up"]
            return all(node["level_now"] == node["known_level_now"] for node in nodes)

        wait_until(risen)


class IsolatedNemesis(Nemesis):
    """Adds faults that need root, in network and mount namespaces of the run's own.

    All traffic is on loopback, so each node runs in a group of its own, which nftables can match.
    """

    groups = itertools.count(50_000)

    def mend(self):
        upwell("up", "--dir", self.cluster.dir, group=next(self.groups))

    def group(self, name):
        return os.stat(f"/proc/{self.cluster.pid(name)}").st_gid

    def separate_groups(self, names=None):
        for name in names or self.nodes():
            others = [self.group(other) for other in self.cluster.processes() if other != name]
            if self.group(name) in [os.getgid(), *others]:
                self.cluster.kill(name, number=signal.SIGTERM)
                self.mend()

    def ports(self, names):
        listeners = subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines()
        pids = [f"pid={self.cluster.pid(name)}," for name in names]
        rows = [row.split() for row in listeners if any(pid in row for pid in pids)]
        return "{" + ",".join(row[3].rpartition(":")[2] for row in rows) + "}"

    def sever(self, *cuts, wait=None, rules=(), protocols=("tcp", "udp")):
        """Each cut is two lists of processes: the first can no longer call the second."""
        rules = list(rules)
        for callers, callees in cuts:
            groups = ",".join(str(self.group(name)) for name in callers)
            callers = f"meta skgid {{{groups}}} meta l4proto {{{','.join(protocols)}}}"
            rules.append(f"{callers} th dport {self.ports(callees)} counter drop;")
        self.drop_packets(rules, wait)

    def drop_packets(self, rules, wait=None):
        chain = "type filter hook output priority 0; " + " ".join(rules)
        subprocess.run(["nft", f"table ip cut {{ chain out {{ {chain} }}; }}"], check=True)
        if wait:
            wait()
        else:
            time.sleep(2)
            self.linger()
        listing = subprocess.check_output(["nft", "list table ip cut"], text=True)
        subprocess.run(["nft", "delete table ip cut"], check=True)
        assert listing.count("packets 0 ") < len(rules), "the cut met no traffic"

    def isolate(self, names, wait=None, **options):
        """Clients still reach both sides."""
        others = [name for name in self.nodes() if name not in names]
        self.sever((names, others + self.etcd()), (others, names), wait=wait, **options)

    def cut_node(self):
        self.separate_groups()
        self.isolate(self.pick())

    def cut_committer(self):
        self.separate_groups()
        self.isolate(self.committer())

    def cut_committer_but_for_udp(self):
        """It still hears the notaries, and so goes on answering reads from its old log."""
        self.separate_groups()
        self.isolate(self.committer(), protocols=["tcp"])

    def cut_notary_but_for_udp(self):
        """It misses the notes, and goes on answering all who ask."""
        self.separate_groups()
        self.isolate(self.pick(among=wait_until(self.notaries)), protocols=["tcp"])

    def lose_udp(self):
        for percent in 30, 100, 60:
            self.drop_packets([f"ip protocol udp numgen random mod 101 <= {percent} counter drop;"])

    def freeze_and_cut(self):
        """It wakes as if no time had passed, and hears from clients before its peers."""

        def sleep_through():
            with self.clocks.frozen([self.cluster.pid(*victim)]):
                time.sleep(2)
                self.linger()
            self.load.wake_sleepers()
            time.sleep(1)

        self.separate_groups()
        self.load.wake_sleepers()
        time.sleep(1)
        self.isolate(victim := self.pick(), sleep_through)

    def feign_crash(self):
        """All but its readers see what a crash shows, as when a proxy in front of it dies."""

        def die():
            for link in links:
                with contextlib.suppress(OSError), link:
                    link.shutdown(socket.SHUT_RDWR)
            for pid in writers:
                os.kill(pid, signal.SIGCONT)
            time.sleep(2)

        self.separate_groups()
        committer = self.committer()
        (victim,) = self.pick(among=[name for name in self.nodes() if name not in committer])
        others = [name for name in self.nodes() if name != victim]
        callers = f"meta skgid != {READERS_GROUP} tcp dport {self.ports([victim])} tcp flags syn"
        refusal = f"{callers} counter reject with tcp reset;"
        readers = [process.pid for process in self.load.readers()]
        # A write that reached it after the cut would warn it, so writers wait for the end.
        writers = {process.pid for process in self.load.processes} - set(readers)
        for pid in writers:
            os.kill(pid, signal.SIGSTOP)
        links = list(sockets_of(self.cluster.pid(victim), readers))
        # Or a request that is waiting at a peer would bring it the news.
        calls = psutil.Process(self.cluster.pid(victim)).net_connections()
        ends = ",".join(f"{one.raddr.port} . {one.laddr.port}" for one in calls if one.raddr)
        others += self.etcd()
        answers = f"tcp sport {self.ports(others)} tcp sport . tcp dport {{{ends}}} counter drop;"
        self.sever(([victim], others), wait=die, rules=[refusal, answers])

    def split(self):
        self.separate_groups()
        self.isolate(self.pick(len(self.nodes()) // 2))

    def cut_from_etcd(self):
        self.separate_groups()
        self.sever((self.committer(), self.etcd()))

    def cut_readers(self):
        """They hold cells, and reach neither nodes nor notaries."""
        pids = [f"pid={process.pid}," for process in self.load.readers()]
        sockets = subprocess.check_output(["ss", "-Htnp"], text=True).splitlines()
        rows = [row.split() for row in sockets if any(pid in row for pid in pids)]
        # By both ends, since others' connections to other nodes may have the same local port.
        ends = {" . ".join(end.rpartition(":")[2] for end in row[3:5]) for row in rows}
        matches = f"meta skgid {READERS_GROUP}", f"tcp dport . tcp sport {{{','.join(ends)}}}"
        self.drop_packets([f"{match} counter drop;" for match in matches])

    def read_only_archive(self):
        archive = self.cluster.dir / "archive"
        subprocess.run(["mount", "-o", "bind,ro", archive, archive], check=True)
        with self.meanwhile("flush", "--cluster", self.cluster.address):
            time.sleep(2)
            self.linger()
        subprocess.run(["umount", "--lazy", archive], check=True)
