"""Gives a finished export its name. At no moment can a crash lose both it and what it replaces."""

import contextlib
import ctypes
import errno
import fcntl
import os
import secrets
import shutil
import tempfile
import warnings
from collections.abc import Iterator
from concurrent.futures import Executor
from pathlib import Path

from upwell._blocks import in_order

_AT_FDCWD, _RENAME_EXCHANGE = -100, 2
NO_LOCKS = (
    errno.ENOSYS,
    errno.ENOLCK,
    errno.EOPNOTSUPP,
    524,
)  # The last is the kernel's ENOTSUPP.


def sync(path: str | Path) -> None:
    """Makes a file, or the names in a directory, durable."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_tree(root: Path, pool: Executor, window: int) -> None:
    """Makes a file durable, or a directory with all below it."""
    below = (
        (os.path.join(folder, name),)
        for folder, folders, files in os.walk(root)
        for name in (*files, *folders)
    )
    for _ in in_order(pool, sync, below, window):
        pass
    sync(root)


def _forget_cached(root: Path) -> None:
    """Makes later reads of the files show what the disk has.

    A page that could not be written stays in the cache as if it had been, and only one sync fails.
    """
    for folder, _, files in os.walk(root):
        for name in files:
            with Path(folder, name).open("rb") as file:
                with contextlib.suppress(OSError):  # Whoever resumes checks what is there.
                    os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _beside(target: Path, suffix: str) -> Path:
    return target.with_name(f".{target.name}.{suffix}")


def _unique_beside(target: Path) -> Path:
    return _beside(target, secrets.token_hex(3) + "~")


def _remove(path: Path) -> None:
    if path.is_dir() and not path.is_symlink():
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)


def _restore(folder: Path, target: Path) -> None:
    """Undoes a replacement that stopped between its two renames."""
    old = folder / "old"
    if os.path.lexists(old) and not os.path.lexists(target):
        old.rename(target)
        sync(target.parent)


def _has_locks(directory: Path) -> bool:
    """Lustre may be mounted without them, and Cray's DVS has none."""
    with tempfile.TemporaryFile(dir=directory) as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError as error:
            if error.errno not in NO_LOCKS:
                raise
            return False
    return True


@contextlib.contextmanager
def _locked_folder(target: Path) -> Iterator[Path]:
    """All exports to `target` use it in turn."""
    folder = _beside(target, "partial")
    folder.mkdir(exist_ok=True)
    with (folder / "lock").open("w") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            # An export that has just ended has taken its folder away, with the file that was open.
            is_ours = os.path.samestat(os.fstat(lock.fileno()), os.stat(folder / "lock"))
        except (BlockingIOError, FileNotFoundError):
            is_ours = False
        if not is_ours:
            raise FileExistsError(f"another export is writing {target}")
        yield folder


@contextlib.contextmanager
def _own_folder(target: Path) -> Iterator[Path]:
    """Without locks, nothing tells a dead export from a slow one. So each has a folder of its own,
    and takes over only one that a failed export has put aside."""
    folder, aside = _unique_beside(target), _beside(target, "stopped")
    try:
        aside.rename(folder)
    except FileNotFoundError:
        folder.mkdir()
    try:
        yield folder
    finally:
        with contextlib.suppress(OSError):  # It is gone, or another lies there.
            folder.rename(aside)


@contextlib.contextmanager
def workplace(target: Path) -> Iterator[Path]:
    """A folder beside `target` that is this export's alone. It stays after a failure, unless that
    is a ValueError, which a second run would meet again."""
    claim = _locked_folder if _has_locks(target.parent) else _own_folder
    rubbish = _unique_beside(target)

    def discard() -> None:
        """NFS removes no folder while a file in it is open, so the last step waits for the lock."""
        for name in ("work", "old", "new"):
            with contextlib.suppress(OSError):
                _remove(folder / name)
        folder.rename(rubbish)

    try:
        with claim(target) as folder:
            _restore(folder, target)
            for name in ("old", "new"):
                _remove(folder / name)
            (folder / "work").mkdir(exist_ok=True)
            _forget_cached(folder / "work")
            try:
                yield folder / "work"
            except BaseException as error:
                _restore(folder, target)
                if type(error) is ValueError:
                    discard()
                raise
            discard()
    finally:
        try:
            _remove(rubbish)
        except OSError as error:  # A reader may have a file of the replaced store open.
            warnings.warn(f"cannot remove {rubbish}, which is not needed: {error}", stacklevel=1)


def _exchange(first: Path, second: Path) -> bool:
    """Swaps two names in one step. Network file systems cannot."""
    names = _AT_FDCWD, os.fsencode(first), _AT_FDCWD, os.fsencode(second)
    return bool(ctypes.CDLL(None).renameat2(*names, _RENAME_EXCHANGE) == 0)


def put_in_place(data: Path, target: Path) -> None:
    """`data` is durable, and lies in `target`'s workplace, which receives what was there before."""
    folder = data.parent.parent
    if not os.path.lexists(target) or not (data.is_dir() or target.is_dir()):
        data.replace(target)
    else:
        new = data.rename(folder / "new")  # So that no run resumes from the old store.
        if not _exchange(new, target):
            target.rename(folder / "old")
            sync(folder)
            new.rename(target)
    sync(target.parent)
