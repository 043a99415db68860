"""Builds a dataset under a hidden name, and gives it its real name in one commit."""

import contextlib
import secrets
import threading
import uuid
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Any

from upwell import _attributes, _native
from upwell._array import Array
from upwell._catalog import Contents, exists
from upwell._commit import Draft, commit
from upwell._files import overwrites
from upwell._session import Session
from upwell.errors import AlreadyExists, Error, NotFound, Unavailable

STAGING_GROUP = ".staging"
# Leaves most of a name's bytes for the paths below it.
MAX_LABEL_BYTES = 256
# Well below the limit of one commit, even with one more array of the largest attributes.
MAX_BATCH_BYTES = 256 << 10
# The failure may be Ctrl-C, pressed because the cluster does not answer.
CLEANUP_WAIT_S = 2.0

Hook = Callable[[Draft], None]


def check_no_frame_waits(session: Session, groups: Collection[str]) -> None:
    """A write to these groups may be meant for a new dataset, and must not go to the old one in
    silence."""
    for name, notes in session.list(STAGING_GROUP, levels=1).groups.items():
        target = _attributes.note(notes, "for")
        is_within = any(f"{group}/".startswith(f"{target}/") for group in groups)
        if is_within and _attributes.note(notes, "put_off"):
            raise ValueError(
                f"{target!r} is replaced only once the Delayed of that write is computed, as its "
                "dask arrays may read the old cells. For a frame that appears at once, write "
                f"xarray.zeros_like(dataset) instead. To keep the old dataset, delete {name!r}"
            )


def _outline(listing: _native.Listing) -> set[object]:
    """What appends, new variables, new labels and attributes change."""
    groups = {(name, frozenset(attrs.items())) for name, attrs in listing.groups.items()}
    arrays = {(i.id, i.shape_version, frozenset(i.spec.attributes.items())) for i in listing.arrays}
    return {*groups, *arrays}


def _attempts(session: Session, note: str, value: str) -> dict[str, dict[str, str]]:
    groups = session.list(STAGING_GROUP, levels=1).groups.items()
    return {name: notes for name, notes in groups if _attributes.note(notes, note) == value}


def _remove(session: Session, name: str) -> None:
    with contextlib.suppress(NotFound):
        commit(session, lambda draft: draft.edits.remove(name))


def remove_attempts(session: Session, note: str, value: str) -> None:
    for name in _attempts(session, note, value):
        _remove(session, name)


def clean_up(work: Callable[[], None]) -> None:
    """After a failure, which it holds up only briefly."""
    cleaner = threading.Thread(target=work, daemon=True)
    cleaner.start()
    cleaner.join(CLEANUP_WAIT_S)


@dataclass(frozen=True)
class Gate:
    """An array that never grows. A commit that it guards fails with NotFound once it is gone."""

    array: int
    shape_version: int

    @classmethod
    def of(cls, array: Array) -> "Gate":
        info = array._native.info()
        return cls(info.id, info.shape_version)

    def guard(self, draft: Draft) -> None:
        draft.edits.expect_shape(self.array, self.shape_version)


class Staging:
    """One attempt at making `target`. Its group keeps notes, and holds the dataset as "data"."""

    def __init__(self, session: Session, target: str, *, replace: bool, remedy: str) -> None:
        """Refuses at once a name that is taken or wrong. `target` may be a reference. `remedy` says
        how to ask for `replace`."""
        self._ref, target = target, session.name_of(target)
        self.session, self.target = session, target
        self._replace, self._remedy = replace, remedy
        # The cluster gives the group the rights of the target that its name ends with.
        label = target.replace("%", "%25").replace("/", "%2F")
        label = label.encode(errors="ignore")[:MAX_LABEL_BYTES].decode(errors="ignore")
        self._group = f"{STAGING_GROUP}/{uuid.uuid4().hex}:{label}"
        session.writer()
        probe = _native.ArraySpec()
        probe.name, probe.shape, probe.dtype = target, [1], "bool"
        _native.complete_spec(probe)
        if not replace and exists(session, target):
            raise self._taken()
        self._life = session.list(STAGING_GROUP, levels=0).life
        self._sample = self._group  # One of its arrays, once it has any.

    def _check_life(self, listing: _native.Listing) -> None:
        if listing.life != self._life:
            raise Unavailable(
                f"the cluster was recovered while {self.target!r} was being written, which may "
                "have undone part of it; write it again"
            )

    def guard_of(self, array: Array) -> Gate:
        """For a commit that rests on the cells which this attempt has stored in that array."""
        gate = Gate.of(array)
        self._check_life(self.session.list(self._sample))
        return gate

    def _commit(self, build: Hook) -> None:
        """A recovery may have undone cells that this attempt counts as stored. It changes the
        version of every array's shape, so the commit cannot slip past one."""

        def build_in_same_life(draft: Draft) -> None:
            listing = self.session.list(self._sample)
            self._check_life(listing)
            for info in listing.arrays[:1]:
                Gate(info.id, info.shape_version).guard(draft)
            build(draft)

        commit(self.session, build_in_same_life)

    def _taken(self) -> AlreadyExists:
        return AlreadyExists(
            f"{self.target!r} exists already; pick another name, or {self._remedy}"
        )

    @property
    def hidden_name(self) -> str:
        return self._name("")

    def _name(self, path: str) -> str:
        return f"{self._group}/data/{path}".removesuffix("/")

    def create(
        self,
        groups: Mapping[str, dict[str, str]],
        arrays: Mapping[str, _native.ArraySpec],
        notes: dict[str, str] | None = None,
    ) -> None:
        client, batch, batch_bytes = self.session.writer(), _native.Transaction(), 0
        batch.create_group(
            self._group, _attributes.encode({}, {"for": self.target}) | (notes or {})
        )
        # A variable joins the run of the coordinate that it finds.
        in_turn = sorted(
            arrays, key=lambda p: (arrays[p].dims[:1] != p.split("/")[-1:], p.count("/"))
        )
        for path in [*sorted(groups), *in_turn]:
            if batch_bytes > MAX_BATCH_BYTES:
                client.commit(batch)
                batch, batch_bytes = _native.Transaction(), 0
            if path in arrays:
                arrays[path].name = self._name(path)
                batch.create_array(arrays[path])
                self._sample = arrays[path].name
            else:
                batch.create_group(self._name(path), groups[path])
            stored = arrays[path].attributes if path in arrays else groups[path]
            batch_bytes += 1024 + sum(len(key) + len(value) for key, value in stored.items())
        client.commit(batch)

    def open_gate(self) -> Gate:
        """It closes at the latest when the attempt ends, in whatever way."""
        spec = _native.ArraySpec()
        spec.name, spec.shape, spec.dtype = f"{self._group}/gate", [1], "bool"

        def build(draft: Draft) -> None:
            draft.edits.set_attributes(0, self._group, {}, [])  # Or it would make the group anew.
            draft.edits.create_array(_native.complete_spec(spec))

        commit(self.session, build)
        return Gate.of(Array(self.session, self.session.open_array(spec.name)))

    def close_gate(self) -> None:
        """Raises NotFound for all but one caller."""
        commit(self.session, lambda draft: draft.edits.remove(f"{self._group}/gate"))

    def save(self, source: str, progress: Any) -> None:
        """Lets a later attempt from the same `source` go on from here."""
        notes = _attributes.encode({}, {"source": source, "progress": progress})
        self._commit(lambda draft: draft.edits.set_attributes(0, self._group, notes, []))

    def put_off(self) -> Callable[[], None]:
        """Notes that the target stays as it is for now, although its replacer has returned. Returns
        what finishes the attempt, or gives it up if the target has gained something by then."""

        def build(draft: Draft) -> Hook:
            listing = self.session.list(self._ref)
            key = self._watch_key(listing)
            for info in listing.arrays:
                draft.edits.watch(info.id, key)
            notes = _attributes.encode({}, {"put_off": True, "watch": str(key)})
            draft.edits.set_attributes(0, self._group, notes, [])
            return partial(self._check_nothing_gained, _outline(listing), key)

        return partial(self.finish, first=commit(self.session, build))

    def _watch_key(self, listing: _native.Listing) -> int:
        """An array has only one watch, so one that still holds is shared."""
        others = _attempts(self.session, "for", self.target).values()
        keys = [int(key) for notes in others if (key := _attributes.note(notes, "watch"))]
        for key in [*keys, overwrites.watch_key(self.target, listing)]:
            if overwrites.expect_unwritten(self.session, listing, key, Draft(0)):
                return key
        return secrets.randbits(64) | 1

    def _check_nothing_gained(self, outline: set[object], key: int, draft: Draft) -> None:
        listing = self.session.list(self._ref)
        if not (
            _outline(listing) <= outline
            and overwrites.expect_unwritten(self.session, listing, key, draft)
        ):
            self._give_up()
            raise AlreadyExists(
                f"{self.target!r} has been written to since its replacement was asked for, so it "
                "stays; to replace it all the same, write the new dataset again"
            )

    def resume(self, source: str) -> Any:
        """Takes over an attempt that saved `source` and returns its progress, or returns None.
        Attempts from other sources are given up."""
        progress = None
        for name, notes in _attempts(self.session, "for", self.target).items():
            if progress is None and _attributes.note(notes, "source") == source:
                edits = _native.Transaction()
                edits.rename(name, self._group)  # So its maker, if it still runs, cannot finish.
                self.session.writer().commit(edits)
                progress = _attributes.note(notes, "progress")
            else:
                _remove(self.session, name)
        return progress

    def array(self, path: str) -> Array:
        return Array(self.session, self.session.open_array(self._name(path)))

    def arrays(self, paths: Iterable[str]) -> dict[str, Array]:
        listing = self.session.list(self._group, missing_ok=False)
        listed = {info.spec.name: info for info in listing.arrays}
        wanted = {path: listed.get(self._name(path), self._name(path)) for path in paths}
        return {path: Array(self.session, self.session.open_array(a)) for path, a in wanted.items()}

    def _publish(self, draft: Draft) -> None:
        for info in self.session.list(self._group).arrays:
            if steps := info.spec.shape[info.order_dim]:
                draft.edits.publish(info.id, 0, steps)

    def merge(self, paths: Iterable[str], first: Hook, *, publish: bool) -> None:
        """Moves these arrays into the target, which exists, in one commit with `first`."""

        def build(draft: Draft) -> None:
            first(draft)
            if publish:
                self._publish(draft)
            for path in paths:
                draft.edits.rename(self._name(path), f"{self._ref}/{path}")
            draft.edits.remove(self._group)

        self._commit(build)

    def finish(
        self, *, publish: bool = True, first: Hook = lambda _: None, last: Hook = lambda _: None
    ) -> None:
        """The hooks add to the commit that gives the dataset its name."""

        def build(draft: Draft) -> None:
            first(draft)
            if publish:
                self._publish(draft)
            if self._ref != _native.plain_name(self._ref):  # A handle's, which may have moved.
                old = Contents.fetch(self.session, self._ref, levels=0)
                self.target = old.name
                draft.edits.remove(old.name if old.lone else old.ref)
            elif self._replace and exists(self.session, self.target):
                draft.edits.remove(self.target)
            draft.edits.rename(self._name(""), self.target)
            draft.edits.remove(self._group)
            last(draft)

        self._commit(build)
        with contextlib.suppress(Error):  # The dataset stands, whatever becomes of these.
            remove_attempts(self.session, "for", self.target)

    def _give_up(self) -> None:
        with contextlib.suppress(Error):  # The next attempt at this name removes what is left.
            _remove(self.session, self._group)

    @contextlib.contextmanager
    def attempt(self, *, resumable: bool) -> Iterator[None]:
        """A failure removes what was built, unless a later attempt can go on from it. None can
        after a ValueError, which the same source would raise again."""
        try:
            yield
        except BaseException as error:
            overtaken = isinstance(error, NotFound) and not exists(self.session, self._group)
            if not resumable or (isinstance(error, ValueError) and not isinstance(error, Error)):
                clean_up(self._give_up)
            if overtaken or isinstance(error, AlreadyExists):
                raise AlreadyExists(
                    f"another client has made {self.target!r} meanwhile, or is making it"
                ) from error
            raise
