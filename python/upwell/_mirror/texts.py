"""Decides as an export does which arrays of bytes xarray is to read as text."""

from collections.abc import Mapping
from typing import Any

from upwell import _native
from upwell._array import Array
from upwell._files import text_markers
from upwell._files.outgoing import Described, Outgoing
from upwell._fills import MARKER_KEYS
from upwell._mirror.regions import indices
from upwell._mirror.showing import Shown
from upwell._session import Session


class Texts:
    """It reads an array's words again only once they may have changed."""

    def __init__(self) -> None:
        self._version = 0
        self._known: dict[int, tuple[Any, bool]] = {}

    def decoded(self, session: Session, version: int, arrays: Mapping[str, Shown]) -> list[str]:
        """`version` must be from before the arrays were listed."""
        texts = {
            path: shown
            for path, shown in arrays.items()
            if Described(spec := shown.info.spec).dtype.kind == "S"
            and spec.attributes.keys() & MARKER_KEYS
        }
        if not texts:
            return []
        described = {path: Described(shown.info.spec) for path, shown in arrays.items()}
        dims = {path: own.spec.dims for path, own in described.items()}
        ids = [shown.info.id for shown in texts.values() if shown.info.id in self._known]
        since = self._version if ids else version
        written, found = _native.written_since(session.client, since, ids, session.snapshot), {}
        for path, shown in texts.items():
            info, facts = shown.info, (shown.region, shown.info.spec.attributes, dims)
            found[info.id] = self._known.get(info.id, (None, False))
            if found[info.id][0] != facts or written.get(info.id):
                array, taken = Array(session, session.open_array(info)), map(indices, shown.region)
                source = Outgoing(
                    info.spec, array, () if info.spec.scalar else (*taken,), False, {}
                )
                found[info.id] = facts, text_markers.needs_decoding(path, source, described)
        self._version, self._known = version, found
        paths = [path for path, shown in texts.items() if found[shown.info.id][1]]
        text_markers.warn_of_decoding(paths)
        return paths
