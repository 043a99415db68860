"""Keeps what leans on private names of dask and xarray from costing more than speed."""

import functools
import logging
from collections.abc import Callable
from typing import Any, TypeVar

F = TypeVar("F", bound=Callable[..., Any])

_log = logging.getLogger("upwell")


def only_for_speed(function: F) -> F:
    """The function gives None if it fails, and its caller takes the plain way. A fault that is
    the user's, such as a bad index, shows there."""

    @functools.wraps(function)
    def guarded(*args: Any, **options: Any) -> Any:
        try:
            return function(*args, **options)
        except Exception:
            _log.debug("going on without %s", function.__qualname__, exc_info=True)
            return None

    return guarded  # type: ignore[return-value]
