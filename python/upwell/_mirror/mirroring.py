"""`mirror_files`: brings a copy of a group up to date, once or for as long as it runs."""

import contextlib
import dataclasses
import functools
import itertools
import logging
import math
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any, NoReturn

from upwell import _native
from upwell._catalog import Contents
from upwell._files.announcing import Announcements, announcing
from upwell._files.claiming import Claim
from upwell._files.gathering import gather, gathered, has_hidden_parent, note_hidden_coordinates
from upwell._files.remote import BUCKET_SCHEME
from upwell._files.sparing import Guard
from upwell._group import Group
from upwell._interrupts import threads
from upwell._mirror.directory import Directory
from upwell._mirror.forms import Form
from upwell._mirror.ledger import CLAIM_KEY, FOLDER, Book, Ledger, Place
from upwell._mirror.pinning import Pins
from upwell._mirror.plain_zarr import PlainZarr
from upwell._mirror.planning import Documents, Plan, kept_arrays
from upwell._mirror.showing import Showing
from upwell._mirror.strays import Boxes, swept
from upwell._mirror.texts import Texts
from upwell._runs import UnknownSteps
from upwell._session import Session
from upwell.errors import Error, NotFound, PermissionDenied

if TYPE_CHECKING:
    from upwell._mirror.icechunk_repository import IcechunkRepository

DEFAULT_WORKERS = 16
LEAST_PAUSE_S = 0.25
LONGEST_RETRY_PAUSE_S = 8.0
STRAYS_PAUSE_S = 60.0  # An idle follower looks for them so often, if any may still land.
MAX_ROUNDS = 4  # Of one update, while it changes objects that a late put could replace.

_log = logging.getLogger("upwell.mirror")


class Mirror:
    """It goes by the group's name, so it also follows a group that is replaced."""

    def __init__(
        self, source: Group, place: Place, icechunk: bool, unpublished: bool, workers: int
    ) -> None:
        self._session, self._name = source._session, source._session.name_of(source._ref)
        self._place, self._unpublished, self._workers = place, unpublished, workers
        self._target: PlainZarr | IcechunkRepository = PlainZarr(place)
        if icechunk:
            from upwell._mirror import icechunk_repository

            self._target = icechunk_repository.IcechunkRepository(place)
        cluster = _native.log_place(self._session.client).cluster
        self._book = Book(place, cluster, self._name, self._target.kind)
        real = place.path.resolve() if isinstance(place, Directory) else place
        self._guard = Guard(self._session, str(real))
        self.claim = Claim(place.slot(CLAIM_KEY), "mirror", place)
        self._ledger: Ledger | None = None  # As the last update left it, if that ended well.
        self._forms: dict[Any, Form] = {}
        self._texts = Texts()
        # Icechunk writes no key twice, but for one that has a condition.
        self._bucket = None if icechunk or isinstance(place, Directory) else place
        self._strays_due_s = math.inf
        self._quiet_at = 0  # A version at which there was nothing to do.

    def _plan(
        self,
        session: Session,
        root: Contents,
        old: Ledger,
        now: _native.LogPlace,
        doubted: Boxes,
        shown: Callable[[], Documents] = dict,
        recheck: bool = False,
    ) -> Plan:
        """`now` must have been taken before `root` was listed."""
        if root.lone:
            raise ValueError(f"{self._name!r} is no group any more")
        if old.since and not now.follows(old.since):
            raise ValueError(
                f"the cluster has been recovered or put back since {self._place} was updated, so "
                "that may hold data which the cluster has lost; save what you need, and then pass "
                "--recheck"
            )
        if old.since and not now.remembers(old.since):  # It may have been put back unseen.
            old = dataclasses.replace(old, since=None)
        decoded = functools.partial(self._texts.decoded, session, now.version)
        showing = Showing(root, self._unpublished, old, self._forms, decoded)
        self._forms, written = showing.forms, {}
        if old.since:
            ids = [entry.id for entry in kept_arrays(showing, old).values()]
            written = _native.written_since(
                session.client, old.since.version, ids, session.snapshot
            )
        stale = {
            id_: [*written.get(id_, ()), *doubted.get(id_, ())] for id_ in {*written, *doubted}
        }
        return Plan(showing, old, now, stale, functools.cache(shown), recheck)

    @contextlib.contextmanager
    def _claimed(self) -> Iterator[None]:
        """A directory stays claimed afterwards. In S3, renewals would cost requests all day."""
        place = self._place
        with contextlib.ExitStack() as stack:
            if not isinstance(place, Directory):
                stack.enter_context(place.errors())
                stack.callback(self.claim.release)
            if self._ledger is None:  # Somebody else's place does not even get a claim.
                self._book.check_owner()
            self._ledger = None
            self.claim.take()
            if self._bucket:
                stack.enter_context(announcing(self._bucket, self.claim))
            place.fence = self.claim.fence
            try:
                with (
                    place.shutting_out()
                    if isinstance(place, Directory)
                    else contextlib.nullcontext()
                ):
                    yield
            finally:
                place.fence = contextlib.nullcontext
                if self.claim.may_have_strayed():
                    self._book.give_way()

    def _check_still_readable(self, root: Contents, old: Ledger) -> None:
        """Coordinates from above that this user may not read must not pass for deleted ones."""
        gone = [path for path in old.arrays if "/" not in path and path not in root.arrays]
        for path in gone if gone and has_hidden_parent(self._session, self._name) else ():
            try:
                self._session.open_array(old.arrays[path].id).refresh()
            except NotFound:
                pass
            except PermissionDenied:
                raise PermissionDenied(
                    f"{self._place} has {path!r} from a group that you may not read; ask for that "
                    "right, or pass --recheck to delete it there"
                ) from None

    def _update(self, recheck: bool) -> Plan:
        old = self._target.surveyed(self._book.load()) if recheck else self._book.load()
        self._target.check(old)
        if not (bucket := self._bucket):
            return self._bring_up(old, {}, recheck)
        strays = Announcements(bucket)
        pins = Pins(bucket, itertools.chain(*strays.unended.values()))
        sweep = functools.partial(swept, bucket, writes=strays.writes, fill_of=pins.fill_of)
        if recheck:
            plan = self._bring_up(*sweep(old, keeps_fill=False), recheck)
        else:
            tags = pins.pinned(old)
            for _ in range(MAX_ROUNDS):
                plan = self._bring_up(*sweep(old, keeps_fill=True), recheck)
                if tags == (tags := pins.pinned(old := plan.after)):
                    break
        strays.forget(unended_too=recheck)
        self._strays_due_s = time.monotonic() + STRAYS_PAUSE_S if strays.unended else math.inf
        return plan

    def _bring_up(self, old: Ledger, doubted: Boxes, recheck: bool) -> Plan:
        now = _native.log_place(self._session.client)
        group = Group(self._session, Contents.fetch(self._session, self._name, 0).ref)
        with gathered(group) as (session, root), threads(self._workers) as pool:
            if not recheck:
                self._check_still_readable(root, old)
            if not old.since:
                note_hidden_coordinates(self._session, root)
            plan = self._plan(session, root, old, now, doubted, self._target.documents, recheck)
            if not plan.is_empty():
                self._guard.check_sources(plan.touches)
                count = self._target.update(session, plan, self._book, pool, 2 * self._workers)
                _log.info("version %d is in %s; %d chunks changed", now.version, self._place, count)
        return plan

    def update(self, recheck: bool = False) -> Plan:
        """Makes the copy show one version, which has every change acknowledged before the call."""
        with self._claimed():
            plan = self._update(recheck)
        self._ledger = plan.after
        return plan

    def is_behind(self) -> bool:
        """It takes no snapshot, and asks nothing of the destination."""
        now = _native.log_place(self._session.client)
        if self._ledger is None or now.version == self._quiet_at:
            return self._ledger is None
        root, _ = gather(self._session, self._name)
        try:
            plan = self._plan(self._session, root, self._ledger, now, {})
        except NotFound:  # An array has gone since the listing.
            return True
        if plan.is_empty():
            self._ledger, self._quiet_at = plan.after, now.version
        return not plan.is_empty()

    def follow(self) -> NoReturn:
        """Outlasts whatever may pass, such as an outage, or a group that is missing for a while."""
        retry_pause_s = LEAST_PAUSE_S
        while True:
            began = time.thread_time()
            try:
                if self.is_behind() or time.monotonic() >= self._strays_due_s:
                    self.update()
                else:  # Looking takes at most half a core.
                    time.sleep(max(LEAST_PAUSE_S, time.thread_time() - began))
                retry_pause_s = LEAST_PAUSE_S
            except (Error, OSError) as error:
                lasts = isinstance(error, FileExistsError | PermissionError | ValueError)
                if lasts and not isinstance(error, UnknownSteps):
                    raise
                _log.warning("%s; trying again", error)
                time.sleep(retry_pause_s := min(2 * retry_pause_s, LONGEST_RETRY_PAUSE_S))


def opened(target: str | os.PathLike[str]) -> Place:
    if str(target).startswith(BUCKET_SCHEME):
        from upwell._files.bucket import Bucket

        return Bucket(str(target))
    (directory := Directory(Path(target).expanduser().absolute(), FOLDER)).create()
    return directory


def mirror_files(
    source: Group,
    target: str | os.PathLike[str],
    *,
    follow: bool = False,
    icechunk: bool = False,
    unpublished: bool = False,
    recheck: bool = False,
    workers: int = DEFAULT_WORKERS,
) -> None:
    """Makes a directory or an s3:// address hold the published steps of a group, as plain Zarr or
    as an Icechunk repository. A later call sends only what has changed.

    With `follow` it never returns. `unpublished` also copies the steps that are not published.
    `recheck` compares every chunk with the cluster's. Raises FileExistsError unless `target` is
    empty or this group's mirror.
    """
    if not isinstance(source, Group):
        raise TypeError(f"only a group can be mirrored, not {source!r}; export an array")
    if source._session.snapshot is not None or source._session.endpoint.viewer:
        raise ValueError("a snapshot or an archive never changes; export it")
    mirror = Mirror(source, opened(target), icechunk, unpublished, workers)
    try:
        for name in mirror.update(recheck).showing.idle:
            _log.warning(
                "%r has published no step, so the copy has none; publish, or pass --unpublished",
                name,
            )
        if follow:
            mirror.follow()
    finally:
        mirror.claim.release()
