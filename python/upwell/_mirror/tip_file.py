"""Moves a branch of an Icechunk repository in a directory, but never over another's commit.

There Icechunk compares the file that names the tip, and then replaces it, in two steps. So the
mirror lets it work on a copy of that file, and swaps the result in. That shows what was replaced,
which goes back if it is somebody else's. See journal/sharing-a-copy.md.
"""

import contextlib
import hashlib
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path

from upwell._files import placing
from upwell._files.repositories import BRANCH
from upwell._mirror.directory import Directory
from upwell._mirror.ledger import FOLDER

# Icechunk writes no file in these twice.
LASTING_FOLDERS = ("chunks", "manifests", "snapshots", "transactions")
TIP_KEYS = {1: f"refs/branch.{BRANCH}/ref.json", 2: "repo"}  # By the version of its format.


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:20]


class TipFile:
    """What a swap takes out lies in a slot. Its name has the format, and the digests of the file
    that was expected and of the new one, so any run can finish the swap."""

    def __init__(self, place: Directory) -> None:
        self._place, self._folder = place, place.path / FOLDER

    def _format(self) -> int:
        return 2 if (self._place.path / TIP_KEYS[2]).exists() else 1

    @contextlib.contextmanager
    def staged(self) -> Iterator[Path]:
        """The repository with a tip of its own. Cells go straight to the real one."""
        with tempfile.TemporaryDirectory(prefix="upwell-") as stage:
            for name in LASTING_FOLDERS:
                (self._place.path / name).mkdir(exist_ok=True)
            for name in (*LASTING_FOLDERS, "config.yaml"):
                if (real := self._place.path / name).exists():
                    Path(stage, name).symlink_to(real)
            self.copy_to(Path(stage))
            yield Path(stage)

    def copy_to(self, stage: Path) -> bytes:
        key = TIP_KEYS[self._format()]
        (stage / key).parent.mkdir(parents=True, exist_ok=True)
        (stage / key).unlink(missing_ok=True)  # A backup may be a link to it.
        (stage / key).write_bytes(found := (self._place.path / key).read_bytes())
        return found

    def replace(self, expected: bytes, stage: Path) -> bool:
        """Gives it the stage's content, durably, unless it no longer has the expected one."""
        version = self._format()
        tip, new = self._place.path / TIP_KEYS[version], (stage / TIP_KEYS[version]).read_bytes()
        for backup in map(
            Path, placing.files_below(stage)
        ):  # The second format names these in its log.
            if (key := str(backup.relative_to(stage))) != TIP_KEYS[
                version
            ] and not backup.is_symlink():
                self._place.put(key, backup.read_bytes())
        slot = self._folder / f"{version}-{_digest(expected)}-{_digest(new)}.tip"
        self._place.put(f"{FOLDER}/{slot.name}", new)
        self._place.settle()
        try:
            with self._place.fence():
                return tip.read_bytes() == expected and _swap(slot, tip, expected)
        finally:
            self.settle()
            placing.sync(tip)
            placing.sync(tip.parent)

    def settle(self) -> None:
        """Ends any swap, also that of a run which was killed."""
        for slot in self._folder.glob("*.tip"):
            version, expected, new = slot.stem.split("-")
            tip = self._place.path / TIP_KEYS[int(version)]
            with self._place.fence():
                _put_spare(slot, tip)
                own, taken = tip.read_bytes(), slot.read_bytes()
                if _digest(taken) not in (expected, new) and taken != own:
                    if _digest(own) != new:
                        raise FileExistsError(
                            f"several writers have committed to {self._place} at once; if a commit "
                            f"is missing, {slot.rename(slot.with_suffix('.kept'))} is the "
                            f"{tip.name} that names it"
                        )
                    _give_back(slot, tip, own)
                placing.sync(tip.parent)
                slot.unlink()


def _put_spare(slot: Path, tip: Path) -> bool:
    """The second of two steps. It yields to any commit that has come since the first."""
    spare, is_put = slot.with_suffix(".spare"), False
    with contextlib.suppress(FileExistsError, FileNotFoundError):
        os.link(spare, tip)
        is_put = True
    spare.unlink(missing_ok=True)
    return is_put


def _swap(slot: Path, tip: Path, expected: bytes) -> bool:
    """Leaves in the slot what it has taken out, and gives whether that was the expected file.
    Network file systems need two steps, between which the repository cannot be opened."""
    if placing.exchange(slot, tip):
        return slot.read_bytes() == expected
    os.link(slot, slot.with_suffix(".spare"))
    tip.rename(slot)
    return _put_spare(slot, tip) and slot.read_bytes() == expected


def _give_back(slot: Path, tip: Path, own: bytes) -> None:
    """If it takes out a still later commit in doing so, that goes back in turn."""
    while True:
        given = slot.read_bytes()
        if _swap(slot, tip, own) or tip.read_bytes() != given:
            return
        own = given
