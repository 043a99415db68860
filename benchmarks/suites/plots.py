"""Draws the results of run.py. Marks are single runs, and lines and bars are medians."""

import statistics
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from support.command import Json

from suites.summary import by_case, figure

LABELS = {
    "peer": "TensorStore",
    "baseline": "Upwell's baseline",
    "upwell": "Upwell",
    "upwell-tls": "Upwell over TLS",
    "upwell-cpp": "Upwell, C++",
    "on": "Upwell",
    "eager": "Eager readahead over LRU",
    "off": "No prefetch",
}
# For each suite, its panels: a title, the path to a figure, and a scale.
PANELS: dict[str, list[tuple[str, str, float]]] = {
    "main-job": [
        ("Stall share, %", "stall_share", 100),
        ("Step time, ms", "step_ms.p50", 1),
        ("Freshness, ms", "freshness_ms.p50", 1),
    ],
    "thrash": [
        ("Ready rate, %", "ready_rate", 100),
        ("Loaded, GiB", "loaded_bytes", 2**-30),
        ("Stall share, %", "stall_share", 100),
    ],
    "capacity": [("Stall share, %", "stall_share", 100), ("Busy cores", "busy_cores", 1)],
}
X_LABELS = {"thrash": "Working set over memory", "capacity": "Readers"}


def draw_bars(axes: Axes, cases: dict[str, list[float]]) -> None:
    for name, values in cases.items():
        label = LABELS.get(name, name)
        axes.barh(label, statistics.median(values), color="#0072b2" if "upw" in name else "#aab4be")
        axes.plot(values, [label] * len(values), "k|")
    axes.invert_yaxis()


def draw_lines(axes: Axes, cases: dict[str, list[float]]) -> None:
    """A case is named by its line and its x, as in "peer-192"."""
    lines: dict[str, dict[float, list[float]]] = {}
    for name, values in cases.items():
        line, _, x = name.rpartition("-")
        lines.setdefault(line, {})[float(x)] = values
    for line, points in lines.items():
        xs = sorted(points)
        medians = [statistics.median(points[x]) for x in xs]
        colour = axes.plot(xs, medians, label=LABELS[line])[0].get_color()
        for place in xs:
            axes.plot([place] * len(points[place]), points[place], ".", color=colour)
    axes.set_ylim(bottom=0)


def draw(results: list[Json], out: Path) -> None:
    for suite, panels in PANELS.items():
        runs = by_case([result for result in results if result["case"].startswith(f"{suite}/")])
        if not runs:
            continue
        page = plt.figure(figsize=(3.4 * len(panels), 2.8), layout="constrained")
        row = page.subplots(1, len(panels), sharey=suite not in X_LABELS)
        for axes, (title, path, scale) in zip(row, panels, strict=True):
            cases = {
                name.removeprefix(f"{suite}/"): values
                for name, group in runs.items()
                if (values := [scale * n for run in group if (n := figure(run, path)) is not None])
            }
            (draw_lines if suite in X_LABELS else draw_bars)(axes, cases)
            axes.set(title=title, xlabel=X_LABELS.get(suite))
            axes.spines[["top", "right"]].set_visible(False)
        if suite in X_LABELS:
            page.legend(*row[0].get_legend_handles_labels(), loc="outside lower center", ncols=3)
        page.savefig(out / f"{suite}.png", dpi=110)
