"""The suite that tests cells and their labels, through Python, xarray, C and the commands."""

import contextlib
from random import Random

import upwell
from stateful import operations
from stateful.c_client import CClient
from stateful.world import World


class CellsWorld(World):
    def sequence(self, seed):
        """Pairs of an operation and the seed of its own draws, so that any can be left out."""
        random = Random(seed)
        weights = operations.weights(random.sample(operations.THEMES, 2))
        names = random.choices(list(weights), list(weights.values()), k=operations.STEPS)
        return [(name, random.getrandbits(32)) for name in [*names, None]]

    def perform(self, step):
        if step[0] is None:
            self.undoer.undo_everything()
        else:
            operations.perform(self, step[0], Random(step[1]))


def prepare(cluster, scratch):
    return [cluster.address]


@contextlib.contextmanager
def worlds(scratch, address):
    cluster = upwell.connect(address)
    with contextlib.closing(CClient(address)) as c_client:
        yield lambda: CellsWorld(cluster, c_client, scratch)
