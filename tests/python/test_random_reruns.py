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
from rerun_stories import Player, draw_story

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


@pytest.mark.parametrize(("player", "rule"), [(KeepsOldCells, "mix"), (EmptiesAtEachWrite, "loss")])
def test_a_planted_bug_is_caught(store, player, rule):
    def is_caught(story):
        error = broken_rule(store, *story, player=player)
        return error and error.rule == rule and not broken_rule(store, *story)

    assert any(is_caught(draw_story(seed)) for seed in range(60))


def search(store, seeds):
    counts = collections.Counter()
    for seed in seeds:
        layout, moves = draw_story(seed)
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
