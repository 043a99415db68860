"""Updates a plain Zarr store, in an order that shows a reader no step before all of its cells."""

import json
import re
from collections.abc import Mapping
from concurrent.futures import Executor
from dataclasses import replace
from typing import Any

from upwell._files import zarr_target
from upwell._mirror.copying import copy_cells, first_relabelled
from upwell._mirror.directory import Directory
from upwell._mirror.ledger import FOLDER, Book, Ledger, Place
from upwell._mirror.planning import Documents, Plan
from upwell._mirror.regions import hull, overlap, region_of
from upwell._mirror.showing import remembered
from upwell._session import Session

MAX_FORMER_ARRAYS = 4096  # The latest that were deleted.
_FORMER_KEY = f"{FOLDER}/former.json"


class PlainZarr:
    kind = "Zarr"

    def __init__(self, place: Place) -> None:
        self._place = place

    def check(self, ledger: Ledger) -> None:
        """Nothing but the ledger tells who has written to a plain store."""

    def surveyed(self, ledger: Ledger) -> Ledger:
        """For a recheck. It trusts no chunk, and knows of all that the arrays have."""
        arrays = {}
        for path, entry in ledger.arrays.items():
            used, folder = entry.used, f"{path}/c"
            for key in self._place.listed(folder):
                if row := re.fullmatch("/([0-9]{1,9})" * len(used), key.removeprefix(folder)):
                    pairs = zip(map(int, row.groups()), entry.chunks, strict=True)
                    box = region_of(range(at * n, (at + 1) * n) for at, n in pairs)
                    if not all(overlap(used, box)):
                        used = hull(used, box)
            arrays[path] = replace(entry, used=used)
        return replace(ledger.doubted(), arrays=arrays)

    def documents(self) -> Documents:
        """Those that a reader may have open, by path."""
        return self._former() | self._shown()

    def _former(self) -> Documents:
        try:
            stored = json.loads((self._place.get(_FORMER_KEY) or [b"{}"])[0])
            return {path: remembered(node) for path, node in stored.items()}
        except (ValueError, TypeError, LookupError, AttributeError):
            return {}

    def _remember(self, paths: list[str]) -> None:
        """A reader may outlast a deleted array, and then meet another under its keys."""
        shown = self._shown() if paths else {}
        if gone := {p: shown[p] for p in paths if shown.get(p, {}).get("node_type") == "array"}:
            nodes = [*{p: node for p, node in self._former().items() if p not in gone}.items()]
            nodes += [(path, remembered(node)) for path, node in gone.items()]
            self._place.put(_FORMER_KEY, json.dumps(dict(nodes[-MAX_FORMER_ARRAYS:])).encode())
            self._place.settle()

    def _shown(self) -> Documents:
        try:
            top = json.loads((self._place.get(zarr_target.key_of("")) or [b""])[0])
            nodes = top["consolidated_metadata"]["metadata"] | {"": top}
            return {path: node for path, node in nodes.items() if "attributes" in node}
        except (ValueError, TypeError, LookupError):  # It is missing or damaged, and shows none.
            return {}

    def _attrs(self) -> dict[str, Any]:
        return {path: node["attributes"] for path, node in self._shown().items()}

    def _show(self, documents: Documents, pool: Executor) -> None:
        for batch in zarr_target.inner_first(documents):
            list(pool.map(self._place.put, batch, batch.values()))
            self._place.settle()

    def _remove(self, nodes: Mapping[str, bool], pool: Executor) -> None:
        """Spares any file that the mirror would not have made."""
        self._place.delete(map(zarr_target.key_of, sorted(nodes)))
        self._place.settle()
        list(pool.map(self._place.delete_all, (f"{path}/c" for path in nodes if nodes[path])))
        self._place.settle()

    def update(self, session: Session, plan: Plan, book: Book, pool: Executor, window: int) -> int:
        place, paths = self._place, plan.new_paths()
        for path, is_used in zip(
            paths, pool.map(lambda p: any(place.listed(p)), paths), strict=True
        ):
            if is_used:
                raise FileExistsError(f"{place}/{path} is not this mirror's; move it away")
        retreat = plan.retreat(first_relabelled(session, plan, place.root, pool), self._attrs)
        book.store(plan.during, finished=False)
        self._remember([path for path, is_array in plan.during.rubbish.items() if is_array])
        self._show(retreat, pool)
        first = plan.in_the_way()
        later = {path: kind for path, kind in plan.during.rubbish.items() if path not in first}
        if first:
            self._remove(first, pool)
            book.store(replace(plan.during, rubbish=later), finished=False)
        bucket = None if isinstance(place, Directory) else place
        count = copy_cells(session, plan, place.root, pool, window, bucket)
        place.settle()
        self._show({path: plan.documents[path] for path in plan.changed}, pool)
        if later:
            book.store(replace(plan.after, rubbish=later), finished=False)
            self._remove(later, pool)
        book.store(plan.after, finished=True)
        return count
