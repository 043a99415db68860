"""Several changes, to any arrays, in one commit, from one process or from many."""

import contextlib
import copy
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from datetime import timedelta
from typing import Any, Protocol, Self

import numpy as np
from numpy.typing import NDArray

from upwell import _attributes
from upwell._array import Array
from upwell._catalog import Contents
from upwell._commit import Draft, commit, prepare
from upwell._growing import grow
from upwell._session import Session
from upwell._steps import checked_step
from upwell._values import Values
from upwell.errors import Error

# Soon enough for the shortest write window, and late enough that small jobs never ask.
FIRST_HOLD_AFTER_S = 0.25


class _Group(Protocol):
    """What is needed here of a `Group`, which itself makes transactions."""

    _session: Session
    _ref: str

    @property
    def name(self) -> str: ...
    def _steps(self, dim: str | None) -> Any: ...


Target = Array | _Group


class Transaction:
    """Collects changes, and commits all or none when its `with` block ends without an error.

    Indices and values are checked at the commit, and see the resizes that came before them.
    """

    def __init__(self, session: Session) -> None:
        session.writer()
        self._session = session
        self._steps: list[Callable[[Draft], object]] | None = []
        self._tickets: list[bytes] = []
        self._attributes: dict[int, dict[str, str]] = {}

    def _open_steps(self) -> list[Callable[[Draft], object]]:
        if self._steps is None:
            raise RuntimeError("this transaction has ended; begin another")
        return self._steps

    def _add_step(self, step: Callable[[Draft], object], *targets: Target) -> None:
        steps = self._open_steps()
        for target in targets:
            target._session.writer()
            if target._session.endpoint.address != self._session.endpoint.address:
                raise ValueError(
                    f"{target.name!r} was opened at another address than the transaction"
                )
        steps.append(step)

    def _add(self, array: Array, step: Callable[[Draft, Any], object]) -> None:
        self._add_step(lambda draft: step(draft, draft.info(array._native)), array)

    def _copy(self, value: Any) -> NDArray[Any]:
        return np.array(value)

    def write(self, array: Array, key: Any, value: Any) -> None:
        """`array[key] = value`. Takes a copy, so the caller may reuse its buffer."""
        key = copy.deepcopy(key)
        values = Values(value, array._native.info().spec, copier=self._copy)

        def build(draft: Draft, info: Any) -> None:
            draft.attributes = attributes
            draft.assign(array._session, info, key, values)

        attributes = self._attributes
        self._add(array, build)

    def resize(self, target: Target, /, **lengths: Any) -> None:
        """As `Array.resize` or `Group.resize`."""
        lengths = copy.deepcopy(lengths)
        if isinstance(target, Array):
            self._add(target, lambda draft, info: draft.grow_unwritten(info, lengths))
            return

        def build(draft: Draft) -> None:
            contents = Contents.fetch(self._session, target._ref)
            for dim, length in lengths.items():
                grow(self._session, draft, contents, dim, length)

        self._add_step(build, target)

    def publish(self, target: Target, step: int) -> None:
        step = checked_step(step)
        if isinstance(target, Array):
            self._add(target, lambda draft, info: draft.edits.publish(info.id, step, 1))
        else:
            self._add_step(lambda draft: target._steps(None).publish(step, draft.edits), target)

    def finish(self, target: Target) -> None:
        """As `Group.finish`."""
        self._add_step(lambda draft: draft.edits.finish(target._ref), target)

    def add_tickets(self, tickets: Iterable[bytes]) -> None:
        """Includes prepared parts. Their changes come before the transaction's own."""
        given = [] if isinstance(tickets, bytes | str) else [*tickets]
        if isinstance(tickets, bytes | str) or not all(
            isinstance(ticket, bytes | bytearray | memoryview) for ticket in given
        ):
            raise TypeError("give a list of tickets, each the bytes of a part's `ticket`")
        steps = self._open_steps()
        if given and not self._tickets:
            steps.insert(0, lambda draft: draft.add_tickets(self._tickets))
        self._tickets += map(bytes, given)

    def set_attrs(self, array: Array, values: Mapping[str, Any]) -> None:
        stored = _attributes.encode(values)
        self._add(array, lambda draft, info: draft.edits.set_attributes(info.id, "", stored, []))
        self._attributes.setdefault(array._native.info().id, {}).update(stored)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: object, *error: object) -> None:
        steps, self._steps = self._steps, None
        if error_type is None and steps:
            commit(self._session, lambda draft: [step(draft) for step in steps])


class Part(Transaction):
    """One process's share of a commit. When its `with` block ends without an error, the cells are
    safe on the nodes, but show only once some process commits its `ticket`."""

    _ticket: bytes | None = None

    @property
    def ticket(self) -> bytes:
        """Commits once, with the same credentials, within the cluster's `write_window`."""
        if self._ticket is None:
            raise RuntimeError("a part has a ticket once its `with` block has ended without error")
        return self._ticket

    def __exit__(self, error_type: object, *error: object) -> None:
        steps, self._steps = self._steps, None
        if error_type is None and steps is not None:
            self._ticket = prepare(self._session, lambda draft: [step(draft) for step in steps])


@contextlib.contextmanager
def holding_parts(session: Session) -> Iterator[None]:
    """Renews a hold in the background. The nodes keep it for a write window after the block."""
    client, began, ended = session.writer(), time.monotonic(), threading.Event()

    def renew() -> float:
        return client.hold_parts(timedelta(seconds=time.monotonic() - began)).total_seconds()

    def keep_renewing(pause_s: float) -> None:
        with contextlib.suppress(Error):  # The commit will meet it too.
            while not ended.wait(pause_s):
                pause_s = renew()

    threading.Thread(target=keep_renewing, args=(FIRST_HOLD_AFTER_S,), daemon=True).start()
    try:
        yield
    finally:
        ended.set()
