"""A quick, seeded share of the sequences in `stateful`, whose command runs many more."""

from collections import Counter
from random import Random

import pytest
from hypothesis import note, settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, rule, run_state_machine_as_test

import upwell
from stateful import operations
from stateful.c_client import CClient
from stateful.declared import bare_log, on_cluster
from stateful.playing import play, shrink
from stateful.readers import world as readers
from stateful.world import World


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
        self.is_sound = False

    @initialize(other=st.sampled_from(operations.THEMES))
    def choose_themes(self, other):
        weights = operations.weights([self.theme, other])
        self.names = [name for name, weight in weights.items() for _ in range(round(2 * weight))]

    @rule(data=st.data(), seed=st.integers(0, 2**32 - 1))
    def operate(self, data, seed):
        self.is_sound = False
        operations.perform(self.world, data.draw(st.sampled_from(self.names)), Random(seed))
        self.is_sound = True

    def teardown(self):
        with self.world.cleanup as cleanup:
            cleanup.callback(lambda: note("\n".join(self.world.story)))
            if self.is_sound:
                self.world.undoer.undo_everything()


@pytest.mark.parametrize("theme", operations.THEMES)
def test_cells_keep_their_labels_and_nothing_goes_unasked(place, theme):
    share = settings(max_examples=6, stateful_step_count=operations.STEPS)
    run_state_machine_as_test(lambda: Datasets(place, theme), settings=share)


def play_all(new_world, seeds):
    """Gives how often each kind of call was accepted, and retention freed something."""
    accepted = Counter()
    for seed in seeds:
        played = play(world := new_world(), world.sequence(seed))
        assert not played.finding, shrink(new_world, played).report(seed)
        accepted.update(kind for kind, was_accepted in world.outcomes if was_accepted)
    return accepted


@pytest.mark.parametrize("first", range(0, 1000, 250))
def test_the_log_follows_the_rules_of_declared_datasets(first, tmp_path):
    with bare_log.worlds(tmp_path) as new_world:
        accepted = play_all(new_world, range(first, first + 250))
    assert accepted["a cycle expires"] and accepted["a window drops steps"]


def test_a_cluster_follows_them_with_restores_and_a_restricted_user(tmp_path):
    with upwell.local_cluster(nodes=2, shards=4) as cluster:
        prepared = on_cluster.prepare(cluster, tmp_path)
        with on_cluster.worlds(tmp_path, *prepared) as new_world:
            accepted = play_all(new_world, range(40))
    assert accepted["a cycle expires"] and accepted["a window drops steps"] and accepted["restore"]


@pytest.mark.parametrize("seed", range(4))
def test_every_reader_shows_what_one_model_does(place, seed, tmp_path_factory):
    scratch = tmp_path_factory.mktemp("readers")
    with readers.worlds(scratch, *readers.prepare(place[0], scratch)) as new_world:
        accepted = play_all(new_world, [seed])
    assert accepted["append"] and accepted["dataset"] and accepted["view"]
