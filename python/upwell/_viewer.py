"""The process that serves one moment of an archive to this one, with the nodes' own code."""

import json
import os
import select
import subprocess
import threading
import weakref
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import quote, unquote

from upwell.errors import NotFound, StorageError, from_status

NATIVE_COMMAND = Path(__file__).with_name("bin") / "upwell"
# An archive's address is archive:LOCATION@VERSION-HISTORY, and holds no slash.
ADDRESS_PREFIX = "archive:"


@dataclass(frozen=True)
class Moment:
    """What an opened archive shows."""

    version: int  # It has all commits up to this one, and no later one.
    backed_up: datetime | None  # Only a backup knows.


def _end(process: "subprocess.Popen[bytes]", owner: int) -> None:
    for pipe in (process.stdin, process.stdout):
        if pipe:
            pipe.close()
    # A fork may still be using it. The process ends once the last of them has closed its input.
    if os.getpid() == owner:
        threading.Thread(target=process.wait, daemon=True).start()


class Viewer:
    """Lives as long as a handle needs it. Unpickling a handle starts one for the same moment."""

    def __init__(self, location: str, *flags: str) -> None:
        process = subprocess.Popen(
            [NATIVE_COMMAND, "view", *flags, "--", location],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,  # Ctrl-C is for the read that is under way.
        )
        weakref.finalize(self, _end, process, os.getpid()).atexit = False
        if process.stdout is None or not (line := process.stdout.readline()):
            raise StorageError(f"the process that was to read {location} has ended")
        answer = json.loads(line)
        if "error" in answer:
            raise from_status(answer["code"], answer["error"].encode())
        self._output = process.stdout.fileno()  # Unlike its status, a fork can watch this too.
        self.nodes: str = answer["addresses"]
        self.token: str = answer["token"]
        made = datetime.fromisoformat(answer["made"]) if answer["made"] else None
        self.moment = Moment(answer["version"], made)
        moment = f"{self.moment.version}-{answer['history']}"
        self.address = f"{ADDRESS_PREFIX}{quote(location, safe='')}@{moment}"
        _viewers[self.address] = self

    def has_ended(self) -> bool:
        """It writes nothing after its first line, so its output is ready only once it has ended."""
        (watch := select.poll()).register(self._output, select.POLLIN)
        return bool(watch.poll(0))


_viewers = weakref.WeakValueDictionary[str, Viewer]()


def open_viewer(location: str | os.PathLike[str], at: int | str | datetime | None) -> Viewer:
    location = os.fspath(location)
    if "://" not in location:
        location = str(Path(os.path.expanduser(location)).absolute())  # It keeps `link/..`.
    if isinstance(at, datetime):
        at = (at.astimezone(UTC) if at.tzinfo else at).strftime("%Y-%m-%dT%H:%M:%S")
    return Viewer(location, *([] if at is None else [f"--at={at}"]))


def viewer_for(address: str) -> Viewer | None:
    """None unless the address is an archive's."""
    if not (address.startswith(ADDRESS_PREFIX) and "@" in address):
        return None
    quoted, _, moment = address.removeprefix(ADDRESS_PREFIX).rpartition("@")
    location, version = unquote(quoted), moment.partition("-")[0]
    with _starting:
        viewer = _viewers.get(address)
        if viewer is None or viewer.has_ended():
            viewer = Viewer(location, f"--at={version}", "--again")
    if viewer.address != address:
        raise NotFound(f"{location} no longer holds the moment that was opened; open it again")
    return viewer


def _new_lock() -> None:
    """Keeps a worker's threads from each starting a viewer. A fork must not inherit it held."""
    global _starting
    _starting = threading.Lock()


_starting = threading.Lock()
os.register_at_fork(after_in_child=_new_lock)
