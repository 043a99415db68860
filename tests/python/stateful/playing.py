"""Plays and shrinks the sequences of a suite, which is `cells` or `declared.world`.

A suite's `prepare` is called once for a cluster, and its `worlds` once in each process. That gives
a function that makes a world, in which `sequence` draws steps and `perform` takes them.
"""

import traceback
from dataclasses import dataclass

from stateful.model import Finding


@dataclass
class Played:
    world: object
    steps: list
    finding: Finding | None = None

    def report(self, seed):
        lines = [f"seed {seed}: {self.finding.kind}", *self.world.story]
        text = "\n    ".join([*lines, f"=> {self.finding.detail}"])
        return text.replace(f"{self.world.root}/", "")


def play(suite, world, steps):
    """Until the first finding."""
    played = Played(world, [])
    with world.cleanup:
        try:
            for step in steps:
                played.steps.append(step)
                suite.perform(world, step)
        except Finding as finding:
            played.finding = finding
        except Exception as error:
            played.finding = Finding(type(error).__name__, traceback.format_exc())
    return played


def shrink(suite, new_world, played):
    for index in reversed(range(len(played.steps))):
        other = play(suite, new_world(), played.steps[:index] + played.steps[index + 1 :])
        if other.finding and other.finding.kind == played.finding.kind:
            played = other
    return played
