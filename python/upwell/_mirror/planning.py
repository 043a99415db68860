"""Works out what one update must do, from the ledger and from what the cluster says was written."""

import functools
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any

from upwell import _native
from upwell._catalog import parent_of
from upwell._files import zarr_target
from upwell._mirror.ledger import Entry, Ledger, digest_of
from upwell._mirror.regions import Region, chunks_in, hull, outside, overlap, region_of
from upwell._mirror.showing import Showing, Shown

Documents = dict[str, dict[str, Any]]  # By the path of their array or group.


def _upwards(path: str) -> Iterator[str]:
    while path:
        yield path
        path = parent_of(path)


def _digest_of_array(shown: Shown, entry: Entry) -> str:
    return digest_of([shown.form.digest, entry.shape, entry.sure, entry.chunks])


def kept_arrays(showing: Showing, old: Ledger) -> dict[str, Entry]:
    """Those of the copy that need not be made anew."""
    return {
        path: entry
        for path, entry in old.arrays.items()
        if (shown := showing.arrays.get(path)) and entry.is_of(shown.info.id, shown.form.coding)
    }


class Plan:
    """`written` has the boxes of the kept arrays that were written since the ledger's place.
    `shown_now` gives the documents that a reader may have open."""

    def __init__(
        self,
        showing: Showing,
        old: Ledger,
        now: _native.LogPlace,
        written: Mapping[int, Sequence[Sequence[_native.Range]]],
        shown_now: Callable[[], Documents],
        rechecks: bool,
    ) -> None:
        self.showing, self.old, self.rechecks = showing, old, rechecks
        self.kept = {
            path: entry
            for path, entry in kept_arrays(showing, old).items()
            if old.documents.get(path) == _digest_of_array(showing.arrays[path], entry)
            or not showing.arrays[path].is_repacked(shown_now().get(path), entry.chunks)
        }
        self.work: dict[str, list[Region]] = {}  # The cells to look at, by array.
        during, after = {}, {}
        for path, shown in showing.arrays.items():
            nothing: Region = [_native.RangeSet() for _ in shown.shape]
            if not (entry := self.kept.get(path)):
                chunks = shown.chunks_after(shown_now().get(path))
                entry = Entry(shown.info.id, shown.form.coding, chunks, [], nothing, nothing)
            sure, used = overlap(entry.sure, shown.region), hull(entry.used, shown.region)
            during[path] = replace(entry, sure=sure, used=used)
            after[path] = replace(entry, shape=shown.shape, sure=shown.region, used=shown.region)
            boxes = map(region_of, written.get(entry.id, ()))
            stale = [overlap(box, sure) for box in boxes] if old.since else [sure]
            if work := [*outside(used, sure), *filter(all, stale)]:
                self.work[path] = work
        digests = self._digests(after, showing.groups)
        self.changed = {path for path in digests if digests[path] != old.documents.get(path)}
        self._staying = self._staying_groups()
        gone = old.documents.keys() - self.kept.keys() - (showing.groups.keys() - old.arrays.keys())
        gone |= {at for path in gone for at in _upwards(path)} - self._staying.keys()
        rubbish = old.rubbish | {p: p in old.arrays or old.rubbish.get(p, False) for p in gone}
        self.changed |= rubbish.keys() & digests.keys()
        self.after = Ledger(now, after, digests)
        unsure = digests | dict.fromkeys(self.changed, "")
        self.during = Ledger(old.since, during, unsure, rubbish, old.commit)

    def is_empty(self) -> bool:
        return bool(self.old.since) and not (self.work or self.changed or self.during.rubbish)

    def touches(self, place: str) -> Iterator[str]:
        """The files that it may write or remove. A folder, which ends in "/", stands for all that
        lies in it, but not for what lies behind a link."""
        rubbish = self.during.rubbish
        for path in {*self.work, *self.changed, *rubbish}:
            yield f"{place}/{zarr_target.key_of(path)}"
            if path in self.work or rubbish.get(path):
                yield f"{place}/{path}/c/"
            if path in self.work and os.path.isdir(f"{place}/{path}/c"):
                rows = chunks_in(self.work[path], self.during.arrays[path].chunks).tolist()
                for own in {tuple(row[:n]) for row in rows for n in range(1, len(row))}:
                    if os.path.islink(folder := "/".join([place, path, "c", *map(str, own)])):
                        yield f"{folder}/"

    @functools.cached_property
    def documents(self) -> Documents:
        return self._documents(self.after.arrays, self.showing.groups, {})

    def _digests(self, entries: Mapping[str, Entry], groups: Mapping[str, Any]) -> dict[str, str]:
        """They stand for `_documents`, and are much quicker to make."""
        digests: dict[str, str] = {}
        children: dict[str, dict[str, str]] = {at: {} for at in groups}
        for path in sorted([*entries, *groups], reverse=True):
            zarr_target.check_unreserved(path)
            if entry := entries.get(path):
                digest = _digest_of_array(self.showing.arrays[path], entry)
            else:
                digest = digest_of([groups[path], children[path]])
            digests[path] = children[parent_of(path)][path] = digest
        return digests

    def _documents(
        self, entries: Mapping[str, Entry], groups: Mapping[str, Any], attrs: Mapping[str, Any]
    ) -> Documents:
        """`attrs` take the place of the nodes' own."""
        arrays = {
            path: self.showing.arrays[path].document(
                own.shape, own.sure, own.chunks, attrs.get(path)
            )
            for path, own in entries.items()
        }
        return zarr_target.tree_documents({at: attrs.get(at, groups[at]) for at in groups}, arrays)

    def _staying_groups(self) -> dict[str, Any]:
        """A group whose arrays are all new is left out until they are whole."""
        filled = {at for path in self.showing.arrays for at in _upwards(path)}
        held = {at for path, entry in self.kept.items() if entry.shape for at in _upwards(path)}
        known = self.old.documents.keys() - self.old.arrays.keys() - (filled - held)
        return {at: attrs for at, attrs in self.showing.groups.items() if at in known}

    def new_paths(self) -> list[str]:
        """The outermost ones that the copy has never used."""
        known = self.old.nodes()
        return [p for p in self.documents if p not in known and known.get(parent_of(p)) is False]

    def in_the_way(self) -> dict[str, bool]:
        """The rubbish that must go before anything is written."""
        return {
            path: is_array
            for path, is_array in self.during.rubbish.items()
            if path in self.documents or not self.showing.arrays.keys().isdisjoint(_upwards(path))
        }

    def _first_gaps_filled(self) -> Iterator[tuple[tuple[str, str], int]]:
        """Runs, each with a step that is about to get its cells within what the copy may show."""
        for path, old in self.kept.items():
            shown = self.showing.arrays[path]
            for axis, run in shown.runs.items() if old.shape else ():
                new = shown.region[axis] - old.sure[axis]
                if new and new.start < max(old.shape[axis], old.used[axis].stop):
                    yield run, new.start

    def retreat(
        self, ends: Mapping[tuple[str, str], int], old_attrs: Callable[[], Mapping[str, Any]]
    ) -> Documents:
        """Gives the documents that stop showing what is about to go, and notes that in `during`.
        Each run of `ends` is cut short there, or before a gap that is to be filled. New attributes
        wait for the new cells."""
        ends = dict(sorted([*ends.items(), *self._first_gaps_filled()], reverse=True))
        entries, has_lost = dict(self.during.arrays), set(self.in_the_way())
        for path, old in self.kept.items():
            shown, entry = self.showing.arrays[path], entries[path]
            shape = [*map(min, entry.shape, shown.shape)]
            for axis, run in shown.runs.items() if shape else ():
                shape[axis] = min(shape[axis], ends.get(run, shape[axis]))
            is_cut = not ends.keys().isdisjoint(shown.runs.values())
            if is_cut or shape != old.shape or outside(old.used, shown.region):
                entries[path] = replace(entry, shape=shape)
                has_lost.add(path)
        if not has_lost:
            return {}
        visible = {path: entry for path, entry in entries.items() if entry.shape}
        digests = self._digests(visible, self._staying)
        documents = self._documents(visible, self._staying, old_attrs())
        documents = {p: own for p, own in documents.items() if digests[p] != self.old.documents[p]}
        self.changed |= documents.keys()
        unsure = self.during.documents | dict.fromkeys(documents, "")
        self.during = replace(self.during, arrays=entries, documents=unsure)
        return documents
