"""Roles of an operator, who adds and revokes users and makes backups, and the check of revoking."""

import contextlib
import math
import os
import subprocess
from pathlib import Path

from history import OK
from roles import Client

import upwell

BINARY = os.environ.get("UPWELL_BINARY", Path(__file__).resolve().parents[2] / "build" / "upwell")
DENIED = "PermissionDenied"


def backup_path(records):
    return records / "backup"


class Operator(Client):
    def command(self, *words):
        words = [BINARY, *map(str, words), "--cluster", self.cluster.address]
        if (done := subprocess.run(words, capture_output=True, text=True)).returncode:
            raise upwell.Error(done.stderr)

    def archivist(self):
        """Renews one backup again and again. A try that fails must leave it whole."""
        while True:
            with self.record.change("backup"):
                self.command("backup", backup_path(self.record.path.parent))
            yield

    def warden(self):
        """Adds user after user, who reads ahead and writes before and after it is revoked."""
        while True:
            user = f"user{next(self.record.ids)}"
            secrets = self.record.path.with_name(user)
            with contextlib.suppress(upwell.Error):
                self.command("user", "add", user, "--out", secrets, "--write", self.scene.name)
                cluster = upwell.connect(self.cluster.address, timeout=3, credentials=secrets)
                with self.record.observe("open", user=user) as opening:
                    array = cluster[f"{self.scene.name}/a0"]
                if opening.outcome == OK:
                    yield from self.outstay(user, cluster, array)
            yield

    def outstay(self, user, cluster, array):
        scene = self.scene
        held, box = scene.draw(self.rng), scene.draw(self.rng)
        with self.record.change("write", mask=scene.mask(box), user=user) as op:
            array[scene.index(box)] = scene.cells(box, op.id)
        for _ in range(100):
            self.read(held, [array], user=user)
            yield
        # Its cells are on the nodes before the revocation, and its commit comes after.
        with cluster.prepare() as part:
            part.write(array, scene.index(box), scene.cells(box, next(self.record.ids)))
        self.read(held, [array], user=user)
        with self.record.change("revoke", user=user) as revocation:
            self.command("user", "revoke", user)
        for cells in held, held, scene.draw(self.rng):
            self.read(cells, [array], user=user)
        if revocation.outcome == OK:
            with self.record.change("write", mask=scene.mask(box), user=user):
                cluster.commit([part.ticket])


def check_users(ops):
    """Yields a sentence for each violation."""
    revocations = {op.facts["user"]: op for op in ops if op.kind == "revoke"}
    for op in ops:
        if "user" in op.facts and op.kind != "revoke":
            revoked = revocations.get(op.facts["user"])
            begun = revoked.start if revoked else math.inf
            done = revoked.end if revoked and revoked.outcome == OK else math.inf
            if op.outcome == OK and op.start > done:
                yield f"a revoked user was served: {op}"
            if op.outcome == DENIED and op.end < begun:
                yield f"a user was refused who had not been revoked: {op}"
