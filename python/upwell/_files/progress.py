"""Shows how far a copy has come."""

from typing import Any

from tqdm import tqdm


def progress_bar(label: str, total: int | None, shown: bool | None, unit: str = "B") -> Any:
    """With `shown` None, it is drawn only on a terminal."""
    return tqdm(
        desc=label, total=total, unit=unit, unit_scale=unit == "B", unit_divisor=1024,
        disable=None if shown is None else not shown,
    )  # fmt: skip
