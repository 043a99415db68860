"""Lays the scorecard's results out as text."""

import statistics
from collections.abc import Iterator

from scorecard.row import Figure, Results, Row

Runs = list[Results | None]  # None stands for a run that crashed or got a wrong answer.
WIDTHS = (22, 32, 9, 9, 26, 26, 4)


def line(*cells: str) -> str:
    return " ".join(cell.ljust(width) for cell, width in zip(cells, WIDTHS, strict=False)).rstrip()


def heading(release: str) -> str:
    return line("row", "figure", "limit", "target", "this commit", release)


def number(value: float) -> str:
    return f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}"


def values_of(runs: Runs, name: str) -> list[float]:
    return [run[name] for run in runs if run and name in run]


def target_of(figure: Figure) -> str:
    bounds = {"<=": figure.at_most, ">=": figure.at_least}
    return " ".join(sign + number(bound) for sign, bound in bounds.items() if bound is not None)


def cell_of(runs: Runs, name: str) -> str:
    """Every run is shown, so that the worse ones are too."""
    return ", ".join(number(run[name]) if run and name in run else "FAILED" for run in runs)


def lines_of(row: Row, ours: Runs, theirs: Runs) -> Iterator[str]:
    for index, figure in enumerate(row.figures):
        limits = values_of(ours + theirs, f"{figure.name} limit")
        limit = statistics.median(limits) if limits else figure.limit
        yield line(
            "" if index else row.name,
            f"{figure.name}, {figure.unit}" if figure.unit else figure.name,
            "" if limit is None else number(limit),
            target_of(figure),
            cell_of(ours, figure.name),
            cell_of(theirs, figure.name),
            "" if all(map(figure.meets_target, values_of(ours, figure.name))) else "MISS",
        )
