"""Plays and shrinks sequences.

A suite is a module. Its `prepare`, if it needs a cluster, is called once. Its `worlds` is called in
each process, with a directory and what `prepare` gave, and gives a function that makes a world.
A world draws steps with `sequence`, and takes them with `perform`.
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


def play(world, steps):
    """Until the first finding."""
    played = Played(world, [])
    with world.cleanup:
        try:
            for step in steps:
                played.steps.append(step)
                world.perform(step)
        except Finding as finding:
            played.finding = finding
        except Exception as error:
            played.finding = Finding(type(error).__name__, traceback.format_exc())
    return played


def shrink(new_world, played):
    for index in reversed(range(len(played.steps))):
        other = play(new_world(), played.steps[:index] + played.steps[index + 1 :])
        if other.finding and other.finding.kind == played.finding.kind:
            played = other
    return played
