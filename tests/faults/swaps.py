"""Faults that show the nodes other archives from one request to the next."""

import contextlib
import ctypes
import random
import shutil
import subprocess
import time

from harness import wait_until

AT_FDCWD, RENAME_EXCHANGE = -100, 2
DIRECTORY_SWAPS = ["flicker_archive", "swap_in_fresh_copy"]
BUCKET_SWAPS = ["flicker_old_bucket", "flicker_fresh_bucket", "flicker_faltering_bucket"]


def exchange(one, other):
    call = ctypes.CDLL(None).renameat2
    assert call(AT_FDCWD, bytes(one), AT_FDCWD, bytes(other), RENAME_EXCHANGE) == 0


class Swaps:
    """A part of `Nemesis`."""

    bucket = None  # The `buckets.Endpoint`, if the archive is there.

    def flushing(self):
        return self.meanwhile("flush", "--cluster", self.cluster.address)

    def can_flush(self, seconds):
        """The second time, nothing that was begun elsewhere can count."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            for _ in range(2):
                wait_until(
                    lambda: not self.cluster.run("flush", check=False, timeout=seconds).returncode
                )
            return True
        return False

    def settle(self, show_the_other):
        """Shows the two archives in turn, until the cluster takes one."""
        for seconds in 15, 30, 120, 120:
            if self.can_flush(seconds):
                return
            self.victims.append("(refused)")
            show_the_other()
        raise AssertionError("the cluster takes neither archive")

    def copy_archive(self):
        copy = self.cluster.dir / "copy"
        with self.paused(self.nodes()):
            shutil.copytree(self.cluster.dir / "archive", copy)
        return copy

    def flicker_archive(self):
        """A copy, which is fresh at first, changes places with it every few milliseconds."""
        archive, copy = self.cluster.dir / "archive", self.copy_archive()
        for _ in range(4):
            with self.flushing():
                for _ in range(2 * 100):
                    exchange(archive, copy)
                    time.sleep(self.rng.expovariate(100))
        shutil.rmtree(copy)

    def swap_in_fresh_copy(self):
        """Nodes that start meanwhile may move to it. The operator then keeps it, as is advised."""
        archive, copy = self.cluster.dir / "archive", self.cluster.dir / "copy"
        self.cluster.kill(*(victims := self.pick(self.rng.choice([1, len(self.nodes())]))))
        with self.paused(self.nodes()):
            shutil.copytree(archive, copy)
            exchange(archive, copy)
        for _ in range(2):
            with self.meanwhile("up", "--dir", self.cluster.dir), self.flushing():
                time.sleep(self.rng.choice([0.5, 2, 5]))
            self.cluster.kill(*[name for name in victims if self.cluster.pid(name)])
            exchange(archive, copy)

        def restart_on_the_other():
            self.cluster.kill(*self.nodes())
            exchange(archive, copy)
            self.mend()

        restart_on_the_other()
        self.settle(restart_on_the_other)
        shutil.rmtree(copy)

    @contextlib.contextmanager
    def flickering(self, other):
        """In the end the one that the cluster takes is kept, and the other is deleted."""
        bucket, share = self.bucket, self.rng.choice([0.03, 0.2, 0.5, 0.9])
        spell = self.rng.choice([1e-6, 0.01, 0.1])
        original = bucket.objects

        def choose():
            chance = random.Random(time.monotonic() // spell).random()
            return other if chance < share else original

        bucket.choose = choose
        with self.flushing():
            yield
        bucket.choose = lambda: bucket.objects

        def show_the_other():
            bucket.objects = other if bucket.objects is original else original

        self.settle(show_the_other)

    def old_bucket(self):
        old = self.bucket.objects.copy()
        assert self.can_flush(120)
        return old

    def flicker_old_bucket(self):
        original = self.bucket.objects
        with self.flickering(self.rng.choice([dict, self.old_bucket])()):
            time.sleep(6)
        assert self.bucket.objects is original, "the cluster moved to an older copy"

    def flicker_faltering_bucket(self):
        """Some uploads are stored, but answered with an error, as S3 may do."""
        self.bucket.falters = lambda: random.random() < 0.2
        self.flicker_old_bucket()
        self.bucket.falters = lambda: False

    def flicker_fresh_bucket(self):
        for _ in range(3):
            with self.flickering(self.bucket.objects.copy()):
                time.sleep(self.rng.choice([0.3, 1, 3]))
