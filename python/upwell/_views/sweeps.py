"""Learns how a reader moves through a view's variable, whose dimensions no one array has."""

from collections.abc import Iterator, Sequence

# The indices along each dimension. Ranges rise.
Taken = tuple[range | tuple[int, ...], ...]
Move = tuple[int, ...]

MAX_READS_AHEAD = 16


def _move(before: Taken, after: Taken) -> Move | None:
    """None unless the one is the other shifted, and perhaps cut short by an end."""
    move = []
    for old, new in zip(before, after, strict=True):
        if isinstance(old, range) and isinstance(new, range) and old.step == new.step:
            move.append(new.start - old.start)
        elif old == new:
            move.append(0)
        else:
            return None
    return tuple(move)


def _moved(taken: Taken, move: Move, shape: Sequence[int]) -> Taken | None:
    moved = tuple(
        range(own.start + by, min(own.stop + by, length), own.step)
        if isinstance(own, range)
        else own
        for own, by, length in zip(taken, move, shape, strict=True)
    )
    return moved if all(own and own[0] >= 0 for own in moved) else None


class Sweep:
    """One stride, and the jump that an outer loop makes after so many of them."""

    def __init__(self, shape: Sequence[int]) -> None:
        self._shape = shape
        self._last: Taken | None = None
        self._stride: Move | None = None
        self._jump: Move | None = None
        self._period = self._strides = 0  # Between the last two jumps, and since the last.
        self._credit = 1  # How many reads it may guess.

    def note(self, taken: Taken) -> None:
        last, self._last = self._last, taken
        if last is None or last == taken:
            return
        move = _move(last, taken)
        if move and move == self._stride:
            self._strides += 1
            self._credit = min(max(2 * self._credit, 1), MAX_READS_AHEAD)
        elif move and (self._strides > 1 or move == self._jump):
            if (move, self._strides) != (self._jump, self._period):
                self._credit = 1
            self._jump, self._period, self._strides = move, self._strides, 0
        else:
            # Only a reader's very first move is taken for a sweep before it is repeated.
            self._credit = min(self._credit, self._stride is None)
            self._stride, self._jump, self._strides = move, None, 1

    def coming(self) -> Iterator[Taken]:
        taken, strides, stride = self._last, self._strides, self._stride
        for _ in range(self._credit):
            jump = self._jump if strides == self._period else None
            strides, move = 0 if jump else strides + 1, jump or stride
            if not (taken and move and any(move) and (taken := _moved(taken, move, self._shape))):
                return
            yield taken
