"""What a case is, and what its forked processes share."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import zarrs  # noqa: F401

ALL = ("upwell", "zarrs", "icechunk", "tensorstore", "netcdf")
TREES = ("upwell", "zarrs", "icechunk", "netcdf")  # TensorStore has no groups.
ZARRS = ("upwell", "zarrs", "icechunk", "tensorstore")
CORES = 4  # For the cluster and its clients together.


class Place:
    address = ""
    seed = 0
    cold = False
    run: Path  # Holds `backing`, and `archive`, which is the same directory behind the throttle.

    @classmethod
    def root(cls) -> Path:
        return cls.run / ("archive" if cls.cold else "backing")


@dataclass
class Job:
    run: Callable[[], Any]
    check: Callable[[Any], Any]
    count: int = 1  # The time is divided by this.
    repeat: bool = True  # Whether a warm timing runs it once before.


@dataclass
class Case:
    fixture: Callable[[], None]
    stores: tuple[str, ...]
    job: Callable[[str], Job]


CASES: dict[str, Case] = {}


Maker = Callable[..., Job]


def case(name: str, fixture: Any, stores: Any, *args: Any) -> Callable[[Maker], Maker]:
    """What a job writes is called `out`."""

    def add(job: Maker) -> Maker:
        CASES[name] = Case(fixture, stores, lambda store: job(store, *args))
        return job

    return add


def nothing() -> None:
    """The cluster stays empty."""


def same(got: Any, wanted: Any, rtol: float = 0) -> None:
    if not np.array_equal(got, wanted, equal_nan=True):
        np.testing.assert_allclose(got, wanted, rtol=rtol)
