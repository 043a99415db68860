"""Random stories of restarts keep the rules of rerun_model.py.

For a longer search, which prints the shortest form of each story that fails:

    python tests/python/test_random_reruns.py FIRST_SEED COUNT
"""

import collections
import itertools
import subprocess
import sys
from pathlib import Path

import pytest
from rerun_model import FORCING, BrokenRuleError
from rerun_stories import Player, draw_story, draw_wider_story, indices

import upwell

NAMES = (f"story-{number}" for number in itertools.count())


@pytest.fixture(scope="module")
def store():
    """A backup copies a whole cluster, so this one is apart from the other tests'."""
    with upwell.local_cluster(nodes=2, memory="128MiB", disk="1GiB") as cluster:
        yield cluster


def play(store, layout, moves, restore=None, player=Player):
    story = player(store, name := next(NAMES), layout, restore)
    try:
        story.begin()
        story.play(moves)
    finally:
        store.delete(name)
        store.purge(name)


def broken_rule(store, layout, moves, **options):
    try:
        play(store, layout, moves, **options)
    except BrokenRuleError as error:
        return error
    return None


@pytest.mark.parametrize("first", range(0, 60, 4))
def test_restarts_keep_the_rules(store, first):
    for seed in range(first, first + 4):
        print("seed", seed)
        play(store, *draw_story(seed))


NEST_OF_ANOTHER_ATTEMPT = pytest.mark.xfail(
    strict=True, raises=BrokenRuleError, reason="see the README's known issues"
)


@pytest.mark.parametrize(
    "seed", [pytest.param(s, marks=[NEST_OF_ANOTHER_ATTEMPT] * (s == 118)) for s in range(100, 132)]
)
def test_wider_stories_keep_them_too(store, seed):
    play(store, *draw_wider_story(seed))


@pytest.mark.parametrize("seed", range(8))
def test_a_restored_run_keeps_them_too(store, tmp_path, seed):
    def command(verb, *words):
        program = Path(sys.executable).with_name("upwell")
        words = [program, verb, tmp_path / "backup", *words, "--cluster", store.address]
        subprocess.run(words, check=True)

    def restore(name):
        command("backup")
        store.delete(name)
        command("restore", name)

    play(store, *draw_story(seed, restores=True), restore)


class KeepsOldCells(Player):
    def unpublish(self, step):
        self.run.unpublish(step, keep_cells=True)
        self.plain.unpublish(step)


class EmptiesAtEachWrite(Player):
    def write(self, path, step, tile, way):
        if path in self.run and path != FORCING and self.may_write(step):
            self.run[path][step] = float("nan")
        super().write(path, step, tile, way)


def is_caught(store, story, player, rule):
    error = broken_rule(store, *story, player=player)
    return error and error.rule == rule and not broken_rule(store, *story)


@pytest.mark.parametrize(("player", "rule"), [(KeepsOldCells, "mix"), (EmptiesAtEachWrite, "loss")])
def test_a_planted_bug_is_caught(store, player, rule):
    assert any(is_caught(store, draw_story(seed), player, rule) for seed in range(60))


class DerivesUnseen(Player):
    """As if the client did not tell what it has read."""

    def derive(self, path, step):
        if path in self.layout.late:
            self.resize(step)
        return self.plain.value_for(path, step)


class WritesLateFirstUntaken(Player):
    """As if taking a step began nothing."""

    def resize(self, step):
        pass


class EmptiesForSlowRanks(Player):
    def store_tile(self, path, step, tile, way, value):
        if step in self.plain.reruns.get(path, ()) and self.may_write(step):
            self.run[path][indices(path, step)] = float("nan")
        super().store_tile(path, step, tile, way, value)


@pytest.mark.parametrize(
    ("player", "rule"),
    [(DerivesUnseen, "mix"), (WritesLateFirstUntaken, "hidden"), (EmptiesForSlowRanks, "loss")],
)
def test_a_planted_bug_is_caught_by_a_wider_story(store, player, rule):
    assert any(is_caught(store, draw_wider_story(seed), player, rule) for seed in range(60))


def search(store, seeds):
    counts = collections.Counter()
    for seed in seeds:
        layout, moves = draw_wider_story(seed)
        error = broken_rule(store, layout, moves)
        counts[rule := error and error.rule] += 1
        if not error or counts[rule] > 5:
            continue
        for at in reversed(range(len(moves))):
            shorter = broken_rule(store, layout, rest := moves[:at] + moves[at + 1 :])
            if shorter and shorter.rule == rule:
                moves, error = rest, shorter
        print(f"seed {seed}: {error}\n  {layout}\n  {moves}", flush=True)
    print(dict(counts))
    return counts[None] < counts.total()


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    with upwell.local_cluster(nodes=2, memory="256MiB", disk="1GiB") as cluster:
        sys.exit(search(cluster, range(first, first + count)))
