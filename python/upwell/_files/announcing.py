"""Tells later holders of a claim in S3 which requests of an earlier one may still land.

S3 cannot shut such a request out. So a holder announces each write first, and takes that back only
if the answer came under its claim. See journal/bugs/late-put-left-an-old-chunk.md.
"""

import contextlib
import json
import threading
from collections.abc import Iterator
from typing import TYPE_CHECKING

from upwell._files.claiming import STORE_CLAIM, Claim, Write, has_ended

if TYPE_CHECKING:
    from upwell._files.bucket import Bucket

ANNOUNCED = f"{STORE_CLAIM}ed"  # The folder that has a list for each holder.


class _Announcer:
    """For one holder of the claim. Any thread may write under it, and they share its requests."""

    def __init__(self, place: "Bucket", claim: Claim) -> None:
        self._place, self._claim, self._key = place, claim, f"{ANNOUNCED}/{claim.holder}"
        self._open: dict[object, list[Write]] = {}
        self._told: set[Write] = set()
        self._tag: str | None = None
        self._telling = threading.Lock()

    def _tell(self, writes: list[Write]) -> None:
        with self._telling:
            if self._told.issuperset(writes):
                return
            told, self._told = {one for own in self._open.copy().values() for one in own}, set()
            if not (tag := self._place.swap(self._key, self._tag, json.dumps([*told]).encode())):
                raise OSError(f"{self._place}/{self._key} was changed by somebody else")
            self._told, self._tag = told, tag

    @contextlib.contextmanager
    def announced(self, writes: list[Write]) -> Iterator[None]:
        writes = [write for write in writes if not write[0].startswith(ANNOUNCED)]
        with self._claim.fence():  # Later holders need not fear a write that is refused anyway.
            self._open[request := object()] = writes
        self._tell(writes)
        yield
        with contextlib.suppress(OSError), self._claim.fence():
            del self._open[request]

    def close(self) -> None:
        if self._tag and not self._open:
            with contextlib.suppress(OSError), self._place.errors():
                self._place.delete([self._key])


@contextlib.contextmanager
def announcing(place: "Bucket", claim: Claim) -> Iterator[None]:
    """No write may be under way when the block ends."""
    announcer = _Announcer(place, claim)
    place.announced = announcer.announced
    try:
        yield
    finally:
        place.announced = contextlib.nullcontext
        announcer.close()


class Announcements:
    """What earlier holders have left. Make it under the claim, before any write."""

    def __init__(self, place: "Bucket") -> None:
        self._place, lists = place, [*place.listed(ANNOUNCED)]
        self._ended = [key for key in lists if has_ended(key.rpartition("/")[2])]
        self.writes: set[Write] = set()
        self.unended: dict[str, list[Write]] = {}  # By their list. These may still land.
        for key in lists:
            writes = [(own, tag) for own, tag in json.loads((place.get(key) or ["[]"])[0])]
            self.writes.update(writes)
            if key not in self._ended:
                self.unended[key] = writes

    def forget(self, *, unended_too: bool = False) -> None:
        """Call it once all that they may have done so far is undone."""
        if unended_too:
            self._ended, self.unended = [*self._ended, *self.unended], {}
        self._place.delete(self._ended)
