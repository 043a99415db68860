"""What an address names. It alone decides what is shown, so the server remembers no client.

A client reads dates and attributes once and cells later, perhaps after opening the address again
without saying so. So an address is refused for good once its name or its cells have changed,
or the cluster has been recovered and so has forgotten what it gave out.
"""

import re
from dataclasses import dataclass, replace
from urllib.parse import quote, unquote

from upwell.errors import Dropped

GDAL_SUFFIX = ".json"  # By this, GDAL knows a Kerchunk file.
MAP_PROTOCOLS = (
    "edr",
    "tiles",
)  # Each of their replies is whole, so no change ends their addresses.
_PATTERN = re.compile(
    r"(?:(?P<current>/current)|/at/(?P<at>[0-9]{1,19})(?:-(?P<life>[0-9a-f]{1,16}))?)?"
    r"(?:(?P<published>/published)|(?P<window>/window)(?:/(?P<first>[0-9]{1,18}))?)?"
    r"(?:/snapshots/(?P<snapshot>.+?))??(?:/(?P<view>cube|best))?"
    r"/(?P<protocol>zarr|dap|gdal|index|edr|tiles)/(?P<path>.*)"
)


class Outdated(Dropped):
    def __init__(self, why: str, successor: "Address") -> None:
        super().__init__(f"{why}; open {successor} instead")
        self.successor = successor


class OpenAgain(Dropped):
    """The client must forget the lengths that it has seen."""


@dataclass(frozen=True)
class Address:
    protocol: str
    path: str  # What follows the protocol, decoded.
    at: int = 0  # It names what has had its name since that version. Zero: the first that had it.
    published: bool = False
    first: int | None = None  # Of a window, the step that is shown as step zero.
    snapshot: str | None = None
    asks_current: bool = False  # Whether it asks for the address that is good now, and no data.
    life: int = 0  # Of the cluster. Two lives may use the same versions.
    view: str | None = None  # "cube" or "best", for a group's cycles and members as one dataset.
    is_public: bool = False  # Whether it was asked for without a token. Its text does not say.

    @classmethod
    def parse(cls, raw_path: str) -> "Address | None":
        found = _PATTERN.fullmatch("/index/" if raw_path == "/" else raw_path)
        if found is None or (found["window"] and found["protocol"] != "dap"):
            return None
        if found["view"] and (
            found["published"] or found["window"] or found["protocol"] == "index"
        ):
            return None
        return cls(
            found["protocol"],
            re.sub("/+", "/", unquote(found["path"])).lstrip("/"),  # No name has an empty part.
            int(found["at"] or 0),
            bool(found["published"] or found["window"]),
            int(found["first"] or 0) if found["window"] else None,
            found["snapshot"] and unquote(found["snapshot"]),
            bool(found["current"]),
            int(found["life"] or "0", 16),
            found["view"],
        )

    @property
    def withholds(self) -> bool:
        """Whether it must keep from its caller what a token would get. A view has no such steps."""
        return self.is_public and not self.view

    @property
    def hides_unpublished(self) -> bool:
        return self.published or self.withholds

    @property
    def dataset(self) -> str:
        """The name of the array or group, if the path is no key within one."""
        return self.path.removesuffix(GDAL_SUFFIX * (self.protocol == "gdal")).rstrip("/")

    def of_dataset(self, name: str) -> "Address":
        return replace(self, path=name + GDAL_SUFFIX * (self.protocol == "gdal"))

    def __str__(self) -> str:
        steps = "/published" * self.published if self.first is None else f"/window/{self.first}"
        snapshot = f"/snapshots/{quote(self.snapshot, safe='')}" if self.snapshot else ""
        at = f"/at/{self.at}-{self.life:x}" if self.life else f"/at/{self.at}" * (self.at > 0)
        view = f"/{self.view}" if self.view else ""
        return f"{at}{steps}{snapshot}{view}/{self.protocol}/{quote(self.path)}"
