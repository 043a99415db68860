"""What a row of the scorecard is."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

Results = dict[str, float]


@dataclass(frozen=True)
class Figure:
    name: str
    unit: str
    limit: float | None = None  # The roofline. A row that measures it returns "NAME limit".
    at_most: float | None = None
    at_least: float | None = None

    def meets_target(self, value: float) -> bool:
        too_high = self.at_most is not None and value > self.at_most
        return not (too_high or (self.at_least is not None and value < self.at_least))


@dataclass(frozen=True)
class Trial:
    seed: int
    work: Path  # Empty, and deleted afterwards.


@dataclass(frozen=True)
class Row:
    """`measure` raises if any answer is wrong. It runs as root in namespaces of its own, so the
    processes, mounts and links that it leaves behind end with it."""

    name: str
    measure: Callable[[Trial], Results]
    figures: tuple[Figure, ...]
    light: bool = False  # It mostly waits, so it may run beside other such rows.
    on_request: bool = False  # It runs only if a pattern names it in full.


FAILED_CALLS = Figure("failed calls", "", limit=0, at_most=0)
