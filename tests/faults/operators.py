"""Roles of an operator, who adds and revokes users and makes backups, and the check of revoking."""

import contextlib
import math
import os
import re
import subprocess
import time
from pathlib import Path

from browsers import Browser
from history import OK, read_history
from scenes import BOTH, Box

import upwell

BINARY = os.environ.get("UPWELL_BINARY", Path(__file__).resolve().parents[2] / "build" / "upwell")
DENIED = "PermissionDenied"
MOMENT = r"^ *(\d+) +\d{4}-"  # A row of the list, which a backup of one moment lacks.
USERS_TO_TRY = 40
FROZEN = "guarded-at-first"  # A snapshot.


def backup_path(records):
    return records / "backup"


def moments_of(backup):
    """The versions that the backup's list names."""
    listing = subprocess.check_output([BINARY, "backup", backup, "--list"], text=True)
    return [int(version) for version in re.findall(MOMENT, listing, re.MULTILINE)]


class Operator(Browser):
    def command(self, *words):
        words = [BINARY, *map(str, words), "--cluster", self.cluster.address]
        if (done := subprocess.run(words, capture_output=True, text=True)).returncode:
            raise upwell.Error(done.stderr)

    def archivist(self):
        """Renews one backup again and again. A try that fails must leave it whole."""
        while True:
            with self.record.change("backup") as op:
                self.command("backup", place := backup_path(self.record.path.parent))
                op.facts["moment"] = max(moments_of(place), default=0)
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
                    yield from self.outstay(user, cluster, array, secrets)
            yield

    def outstay(self, user, cluster, array, secrets):
        scene, token = self.scene, (secrets / "token").read_text().strip()
        held, box = scene.draw(self.rng), scene.draw(self.rng)
        with self.record.change("write", mask=scene.mask(box), user=user) as op:
            array[scene.index(box)] = scene.cells(box, op.id)
        for _ in range(50):
            self.read(held, [array], user=user)
            yield
        # Its cells are on the nodes before the revocation, and its commit comes after.
        with cluster.prepare() as part:
            part.write(array, scene.index(box), scene.cells(box, next(self.record.ids)))
        asking = upwell.connect(cluster.address, timeout=3, credentials=secrets, read_ahead=0)
        frozen = asking.open(f"{scene.name}/a0", snapshot=FROZEN)
        unread = cluster.open(f"{scene.name}/a0", snapshot=FROZEN)  # It can hold no cells yet.
        self.probe(user, frozen, token)
        self.read(held, [array], user=user)
        # An idle handle does not hear of a failover, and so goes on to ask a node that is cut off.
        time.sleep(self.rng.choice([0, 1, 2]))
        with self.record.change("revoke", user=user) as revocation:
            self.command("user", "revoke", user)
        if self.rng.random() < 0.5:
            self.read(held, [array], user=user)
        for handle in unread, frozen:
            self.probe(user, handle, token)
        for cells in held, held, scene.draw(self.rng):
            self.read(cells, [array], user=user)
        if revocation.outcome == OK:
            with self.record.change("write", mask=scene.mask(box), user=user):
                cluster.commit([part.ticket])

    def probe(self, user, frozen, token):
        """A snapshot's cells never change, so only a node's check of the user holds them back."""
        for column in range(self.scene.atoms[2]):
            box = Box(0, slice(0, 1), slice(0, 1), slice(column, column + 1), BOTH)
            with self.record.observe("probe", user=user):
                frozen[self.scene.index(box)]
        if self.site.server:
            self.read_chunk(token, user=user)


def try_revoked_users(address, recorder):
    """The latest ones, since a recovery point or a backup may be older than their revocation."""
    ops = read_history(recorder.path.parent, "guarded")
    revoked = sorted(
        (op.end, op.facts["user"]) for op in ops if op.kind == "revoke" and op.outcome == OK
    )
    for _, user in revoked[-USERS_TO_TRY:]:
        with recorder.observe("open", user=user):
            upwell.connect(address, credentials=recorder.path.with_name(user))["guarded/a0"]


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
