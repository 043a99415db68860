"""An attached Zarr store to which another program appends, and which is then followed."""

import numpy as np
import sources
from history import OK, Op
from roles import Client, persist
from scenes import ORIGINAL, encode

import upwell


class Grower(Client):
    def grower(self):
        """Half of its appends write the store's last chunks again."""
        scene, array, length = self.scene, self.arrays[0], 1
        self.record.save(Op(ORIGINAL, "append", 0, 1, OK, {"count": 1, "first": 0}))
        while True:
            count = self.rng.randint(1, 2)
            with self.record.change("append", count=count, first=length) as op:
                cells = np.stack([encode(op.id, scene.positions)] * count)
                sources.extend(scene.path(self.site), cells, length)
                length += count
                while persist(lambda: array.shape[0]) < length:
                    self.follow()
            yield

    def follow(self):
        """Following reads the stored times. If a fault in the archive hides them, that is recorded
        like any read that fails, and so needs the fault's excuse."""
        with self.record.observe("follow"):
            upwell.attach_files([], self.cluster, self.scene.name, append=True)
