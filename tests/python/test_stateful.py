"""A quick, seeded share of the sequences in `stateful`, whose command runs many more."""

from random import Random

import pytest
from hypothesis import note, settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, rule, run_state_machine_as_test
from stateful import operations
from stateful.c_client import CClient
from stateful.world import World

import upwell


@pytest.fixture(scope="module")
def place(tmp_path_factory):
    """A cluster of its own, since backups copy all of it."""
    with upwell.local_cluster(nodes=2, shards=4) as cluster:
        c_client = CClient(cluster.address)
        yield cluster, c_client, tmp_path_factory.mktemp("stateful")
        c_client.close()


class Datasets(RuleBasedStateMachine):
    def __init__(self, place, theme):
        super().__init__()
        self.world, self.theme = World(*place), theme

    @initialize(other=st.sampled_from(operations.THEMES))
    def choose_themes(self, other):
        weights = operations.weights([self.theme, other])
        self.names = [name for name, weight in weights.items() for _ in range(round(2 * weight))]

    @rule(data=st.data(), seed=st.integers(0, 2**32 - 1))
    def operate(self, data, seed):
        operations.perform(self.world, data.draw(st.sampled_from(self.names)), Random(seed))

    def teardown(self):
        note("\n".join(self.world.story))
        self.world.cleanup.close()


@pytest.mark.parametrize("theme", operations.THEMES)
def test_cells_keep_their_labels_and_nothing_goes_unasked(place, theme):
    share = settings(max_examples=6, stateful_step_count=operations.STEPS)
    run_state_machine_as_test(lambda: Datasets(place, theme), settings=share)
