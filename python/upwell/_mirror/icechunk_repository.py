"""Updates the branch `main` of an Icechunk repository, with one commit each time."""

import asyncio
import contextlib
import functools
import os
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

from zarr.buffer import default_buffer_prototype
from zarr.storage import StorePath

from upwell._extras import from_extra
from upwell._files import placing, repositories, zarr_target
from upwell._files.repositories import BRANCH
from upwell._mirror.copying import copy_cells, working_document
from upwell._mirror.directory import Directory
from upwell._mirror.ledger import Book, Ledger, Place
from upwell._mirror.planning import Documents, Plan
from upwell._mirror.tip_file import LASTING_FOLDERS, TIP_KEYS, TipFile
from upwell._session import Session

with from_extra("icechunk"):
    import icechunk

VERSION_KEY = "upwell_version"  # In a commit's metadata. It has every change up to there.
# A commit writes each manifest that it touches again, so one must not list all steps.
MANIFEST_LENGTH_CHUNKS = 64


def _exists(place: Place) -> bool:
    return any(map(place.get, TIP_KEYS.values()))


def _create(place: Place) -> None:
    """Icechunk makes a repository only in an empty place, but the ledger must be there first. So
    this copies in an empty one, with the file last that makes it a repository. It replaces no
    file, so a repository that was only thought to be missing stays as it is."""
    steps = {icechunk.ManifestSplitDimCondition.Axis(0): MANIFEST_LENGTH_CHUNKS}
    splits: Any = {icechunk.ManifestSplitCondition.AnyArray(): steps}
    manifest = icechunk.ManifestConfig(splitting=icechunk.ManifestSplittingConfig.from_dict(splits))
    with tempfile.TemporaryDirectory(prefix="upwell-") as folder:
        storage = repositories.storage(folder)
        icechunk.Repository.create(storage, icechunk.RepositoryConfig(manifest=manifest))
        keys = (str(file.relative_to(folder)) for file in Path(folder).rglob("*") if file.is_file())
        for key in sorted(keys, key=lambda key: key.startswith(("refs/", "repo"))):
            place.swap(key, None, Path(folder, key).read_bytes())
            place.settle()


async def _edit(store: Any, removed: list[str], documents: Documents) -> None:
    for path in removed:
        await store.delete(zarr_target.key_of(path))
    for path, document in sorted(documents.items()):
        own = {key: value for key, value in document.items() if key != "consolidated_metadata"}
        data = default_buffer_prototype().buffer.from_bytes(zarr_target.encoded(own))
        await store.set(zarr_target.key_of(path), data)


async def _nodes(store: Any) -> dict[str, bool]:
    """All count as arrays, which are removed even if a group is to have their name."""
    names = [key.rpartition("/") async for key in store.list()]
    return {path: True for path, _, name in names if path and name == zarr_target.key_of("")}


def _commit(repository: Any, draft: Any, version: int) -> str:
    parent = draft.snapshot_id
    tip = draft.flush(f"Mirror version {version}", metadata={VERSION_KEY: version})
    repository.reset_branch(BRANCH, tip, from_snapshot_id=parent)
    return str(tip)


class IcechunkRepository:
    kind = "Icechunk"

    def __init__(self, place: Place) -> None:
        self._place, self._address = place, str(place)
        self._tip_file = TipFile(place) if isinstance(place, Directory) else None

    def _checked_tip(self, repository: Any, known: str) -> str:
        """A run that was killed may have made one commit that the ledger lacks."""
        tip = repository.lookup_snapshot(repository.lookup_branch(BRANCH))
        if known not in ("", tip.id, VERSION_KEY in tip.metadata and tip.parent_id):
            raise FileExistsError(
                f"someone else has changed the branch {BRANCH!r} of {self._place}; reset it to "
                f"{known}, or pass --recheck to commit over that"
            )
        return str(tip.id)

    def check(self, ledger: Ledger) -> None:
        if self._tip_file:
            self._tip_file.settle()
        if ledger.commit:
            with repositories.errors(self._address):
                self._checked_tip(repositories.opened(self._address), ledger.commit)

    def documents(self) -> Documents:
        """No reader applies those of one commit to the chunks of another."""
        return {}

    def surveyed(self, ledger: Ledger) -> Ledger:
        """For a recheck. Of a commit that the ledger does not describe, nothing stays."""
        self.check(Ledger())
        with repositories.errors(self._address), ThreadPoolExecutor(1) as pool:
            if not _exists(self._place):
                return Ledger()
            tip = repositories.opened(self._address).readonly_session(BRANCH)
            if tip.snapshot_id == ledger.commit:
                return ledger.doubted()
            return Ledger(rubbish=pool.submit(asyncio.run, _nodes(tip.store)).result())

    @contextlib.contextmanager
    def _writable(self, pool: Executor) -> Iterator[tuple[Any, Callable[[Any, int], str]]]:
        """The repository, and a function that commits a session of it as a version."""
        if not (tip_file := self._tip_file):
            repository = repositories.opened(self._address)
            yield repository, functools.partial(_commit, repository)
            return

        def files() -> set[str]:
            folders = (Path(self._address, name) for name in LASTING_FOLDERS)
            found = (file for folder in folders for file in placing.files_below(folder))
            return {file for file in found if "#" not in os.path.basename(file)}  # Not temporary.

        def commit(draft: Any, version: int) -> str:
            expected = tip_file.copy_to(stage)
            tip, new = _commit(repository, draft, version), files() - old
            for paths in (new, {*map(os.path.dirname, new), self._address}):
                list(pool.map(placing.sync, paths))  # Icechunk syncs nothing.
            if not tip_file.replace(expected, stage):
                raise OSError(
                    f"someone else has just changed {self._place}, so nothing was committed"
                )
            return tip

        with tip_file.staged() as stage:
            repository, old = repositories.opened(str(stage)), files()
            yield repository, commit

    def update(self, session: Session, plan: Plan, book: Book, pool: Executor, window: int) -> int:
        assert plan.after.since
        with repositories.errors(self._address), contextlib.ExitStack() as stack:
            if not _exists(self._place):
                book.store(plan.during.doubted(), finished=False)
                _create(self._place)
            repository, commit = stack.enter_context(self._writable(pool))
            draft = repository.writable_session(BRANCH)
            tip = self._checked_tip(repository, plan.old.commit)
            book.store(replace(plan.during, commit=tip), finished=False)

            def edit(removed: list[str], documents: Documents) -> None:
                pool.submit(asyncio.run, _edit(draft.store, removed, documents)).result()

            final = {path: plan.documents[path] for path in plan.changed | plan.work.keys()}
            working = {path: working_document(plan, path) for path in plan.work}
            removed = [
                p
                for p, is_array in plan.during.rubbish.items()
                if is_array or p not in plan.showing.groups
            ]
            edit(sorted(removed, reverse=True), final | working)
            count = copy_cells(session, plan, StorePath(draft.store), pool, window)
            edit([], {path: final[path] for path in working if final[path] != working[path]})
            if draft.has_uncommitted_changes:
                tip = commit(draft, plan.after.since.version)
            book.store(replace(plan.after, commit=tip), finished=True)
            return count
