"""What an address names. It alone decides what is shown, so the server remembers no client.

A client reads dates and attributes once and cells later, perhaps after opening the address again
without saying so. So an address is refused for good once its name has come to mean something else.
"""

import re
from dataclasses import dataclass, replace
from urllib.parse import quote, unquote

from upwell._catalog import Contents
from upwell.errors import Dropped

_PATTERN = re.compile(
    r"(?:(?P<current>/current)|/at/(?P<at>[0-9]{1,19}))?"
    r"(?:(?P<published>/published)|(?P<window>/window)(?:/(?P<first>[0-9]{1,18}))?)?"
    r"(?:/snapshots/(?P<snapshot>.+?))??/(?P<protocol>zarr|dap|index)/(?P<path>.*)"
)


class Outdated(Dropped):
    def __init__(self, why: str, successor: "Address") -> None:
        super().__init__(f"{why}; open {successor} instead")
        self.successor = successor


@dataclass(frozen=True)
class Address:
    protocol: str
    path: str  # What follows the protocol, decoded.
    at: int = 0  # It names what has had its name since that version. Zero: the first that had it.
    published: bool = False
    first: int | None = None  # Of a window, the step that is shown as step zero.
    snapshot: str | None = None
    asks_current: bool = False  # Whether it asks for the address that is good now, and no data.

    @classmethod
    def parse(cls, raw_path: str) -> "Address | None":
        found = _PATTERN.fullmatch("/index/" if raw_path == "/" else raw_path)
        if found is None or (found["window"] and found["protocol"] != "dap"):
            return None
        return cls(
            found["protocol"],
            re.sub("/+", "/", unquote(found["path"])).lstrip("/"),  # No name has an empty part.
            int(found["at"] or 0),
            bool(found["published"] or found["window"]),
            int(found["first"] or 0) if found["window"] else None,
            found["snapshot"] and unquote(found["snapshot"]),
            bool(found["current"]),
        )

    def __str__(self) -> str:
        steps = "/published" * self.published if self.first is None else f"/window/{self.first}"
        snapshot = f"/snapshots/{quote(self.snapshot, safe='')}" if self.snapshot else ""
        at = f"/at/{self.at}" if self.at else ""
        return f"{at}{steps}{snapshot}/{self.protocol}/{quote(self.path)}"

    def check(self, found: Contents) -> None:
        """Raises unless `found` is what this address has always shown."""
        if found.reused_at > self.at:
            raise Outdated(
                f"{found.name!r} has been replaced, or its dates or units have changed, and an "
                "address never shows another dataset",
                replace(self, path=found.name, at=found.reused_at),
            )
