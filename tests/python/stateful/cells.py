"""The sequences that test cells and their labels, in the form that `playing` asks for."""

import contextlib
from random import Random

import upwell
from stateful import operations
from stateful.c_client import CClient
from stateful.world import World


def prepare(cluster, scratch):
    return None


@contextlib.contextmanager
def worlds(address, scratch, prepared):
    cluster = upwell.connect(address)
    with contextlib.closing(CClient(address)) as c_client:
        yield lambda: World(cluster, c_client, scratch)


def sequence(world, seed):
    """Pairs of an operation and the seed of its own draws, so that any can be left out."""
    random = Random(seed)
    weights = operations.weights(random.sample(operations.THEMES, 2))
    names = random.choices(list(weights), list(weights.values()), k=operations.STEPS)
    return [(name, random.getrandbits(32)) for name in names]


def perform(world, step):
    operations.perform(world, step[0], Random(step[1]))
