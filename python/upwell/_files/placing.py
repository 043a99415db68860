"""Gives a finished export its name. At no moment can a crash lose both it and what it replaces."""

import contextlib
import ctypes
import os
import secrets
import shutil
import warnings
from collections.abc import Iterator
from concurrent.futures import Executor
from pathlib import Path

from upwell._blocks import in_order
from upwell._files.claiming import MIRROR_FOLDER, STORE_CLAIM, Claim, FolderSlot

_AT_FDCWD, _RENAME_EXCHANGE = -100, 2


def sync(path: str | Path) -> None:
    """Makes a file, or the names in a directory, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def is_there(path: Path) -> bool:
    """Unlike `os.path.lexists`, it takes no failure for a missing name."""
    with contextlib.suppress(FileNotFoundError, NotADirectoryError):
        return bool(path.lstat())
    return False


def walk(root: Path) -> Iterator[tuple[str, list[str], list[str]]]:
    """Unlike `os.walk`, it takes no folder that it cannot read for an empty one."""

    def fail(error: OSError) -> None:
        if not isinstance(error, FileNotFoundError | NotADirectoryError):
            raise error

    return os.walk(root, onerror=fail)


def files_below(folder: Path) -> Iterator[str]:
    return (f"{at}/{name}" for at, _, names in walk(folder) for name in names)


def sync_tree(root: Path, pool: Executor, window: int) -> None:
    """Makes a file durable, or a directory with all below it."""
    below = (
        (os.path.join(folder, name),)
        for folder, folders, files in walk(root)
        for name in (*files, *folders)
    )
    for _ in in_order(pool, sync, below, window):
        pass
    sync(root)


def _forget_cached(root: Path) -> None:
    """Makes later reads of the files show what the disk has.

    A page that could not be written stays in the cache as if it had been, and only one sync fails.
    """
    for folder, _, files in walk(root):
        for name in files:
            with Path(folder, name).open("rb") as file:
                with contextlib.suppress(OSError):  # Whoever resumes checks what is there.
                    os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _beside(target: Path, suffix: str) -> Path:
    return target.with_name(f".{target.name}.{suffix}")


def _remove(path: Path) -> None:
    if path.is_dir() and not path.is_symlink():
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)


def _restore(folder: Path, target: Path) -> None:
    """Undoes a replacement that stopped between its two renames."""
    old = folder / "old"
    if is_there(old) and not is_there(target):
        old.rename(target)
        sync(target.parent)


def _inherit(shared: Path, folder: Path, target: Path) -> None:
    """Renames what earlier exports have left, so that one which wakes cannot reach it."""
    for left in list(shared.glob("*~")):
        _remove(folder)
        left.rename(folder)
        _restore(folder, target)
    for name in ("old", "new"):
        _remove(folder / name)
    (folder / "work").mkdir(parents=True, exist_ok=True)
    _forget_cached(folder / "work")


def _discard(folder: Path, target: Path) -> None:
    shutil.rmtree(folder, ignore_errors=True)
    if folder.exists():  # On NFS, a reader may have a file of the replaced store open.
        rubbish = folder.rename(_beside(target, folder.name))
        warnings.warn(f"cannot remove {rubbish}, which is not needed", stacklevel=1)


@contextlib.contextmanager
def workplace(target: Path) -> Iterator[tuple[Path, Claim]]:
    """A folder beside `target` that is this export's alone. It stays after a failure, unless that
    is a ValueError, which a second run would meet again. Renew the claim before trusting it."""
    shared = _beside(target, "partial")
    folder = shared / f"{secrets.token_hex(8)}~"
    try:
        with Claim(FolderSlot(shared / "claim"), "export", target) as claim:
            _inherit(shared, folder, target)
            try:
                yield folder / "work", claim
            except BaseException as error:
                _restore(folder, target)
                if type(error) is ValueError:
                    _discard(folder, target)
                raise
            _discard(folder, target)
    finally:
        with contextlib.suppress(OSError):  # It holds work to go on with, or a rival's claim.
            shared.rmdir()


@contextlib.contextmanager
def without_mirror(target: Path) -> Iterator[None]:
    """Holds the claim of the mirror that has made `target`, if one has."""
    claim = Claim(FolderSlot(target / STORE_CLAIM), "mirror", target)
    with claim if (target / MIRROR_FOLDER).is_dir() else contextlib.nullcontext():
        yield


def is_vacant(target: Path) -> bool:
    is_folder = target.is_dir() and not target.is_symlink()
    return not (any(target.iterdir()) if is_folder else is_there(target))


def exchange(first: Path, second: Path) -> bool:
    """Swaps two names in one step. Network file systems cannot."""
    names = _AT_FDCWD, os.fsencode(first), _AT_FDCWD, os.fsencode(second)
    return bool(ctypes.CDLL(None).renameat2(*names, _RENAME_EXCHANGE) == 0)


def put_in_place(data: Path, target: Path, was_vacant: bool) -> None:
    """`data` is durable, and lies in `target`'s workplace, which receives what was there before.
    A place that `was_vacant` is not taken from a mirror that has just begun there."""
    folder = data.parent.parent
    if was_vacant and target.is_dir():
        target.rmdir()
    if was_vacant or not is_there(target) or not (data.is_dir() or target.is_dir()):
        data.replace(target)
    else:
        new = data.rename(folder / "new")  # So that no run resumes from the old store.
        if not exchange(new, target):
            target.rename(folder / "old")
            sync(folder)
            new.rename(target)
    sync(target.parent)
