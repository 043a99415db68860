"""Checks the steps, windows and timeouts that callers give."""

import math
import operator
from datetime import timedelta


def checked_step(step: int) -> int:
    if not 0 <= operator.index(step) < 2**63:
        raise IndexError(f"steps are counted from 0, so there is no step {step}")
    return operator.index(step)


def checked_window(steps: int | None) -> int:
    """As the client takes it: zero keeps all."""
    if steps is not None and (isinstance(steps, bool) or not 0 < operator.index(steps) < 2**63):
        raise ValueError(f"retain takes a positive number of steps, or None, but got {steps}")
    return 0 if steps is None else operator.index(steps)


def wait_limit(timeout_s: float | None) -> timedelta | None:
    if timeout_s is None or timeout_s == math.inf:
        return None
    return timedelta(seconds=max(timeout_s, 0))
