"""Tells a user which extra of the package brings a library that is missing."""

import contextlib
from collections.abc import Iterator


@contextlib.contextmanager
def from_extra(name: str) -> Iterator[None]:
    try:
        yield
    except ModuleNotFoundError as error:
        raise ImportError(f"this needs {error.name}; pip install 'upwell[{name}]'") from None
