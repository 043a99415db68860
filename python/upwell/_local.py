"""A cluster on this machine, for trying things out and for tests."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from upwell._cluster import Cluster, connect
from upwell._viewer import NATIVE_COMMAND as NATIVE_COMMAND
from upwell.errors import Error


def _text(value: object) -> str:
    return ",".join(map(str, value)) if isinstance(value, list | tuple) else str(value)


def _run(verb: str, **flags: object) -> str:
    words = [f"--{flag.replace('_', '-')}={_text(value)}" for flag, value in flags.items()]
    done = subprocess.run([NATIVE_COMMAND, verb, *words], capture_output=True, text=True)
    if done.returncode:
        raise Error(f"upwell {verb} failed: {done.stderr.strip()}")
    return done.stdout


@contextlib.contextmanager
def local_cluster(
    nodes: int = 3, *, directory: str | os.PathLike[str] | None = None, **flags: object
) -> Iterator[Cluster]:
    """Starts etcd and the nodes as processes, and stops them when the `with` block ends.

    The data is deleted then too, unless it is kept in `directory`. `flags` go to `upwell up`, as
    in `memory="1GiB"`, `archive_rate="200MiB/s"` or `sources=["/data", "s3://bucket"]`.
    """
    owner = os.getpid()
    with contextlib.ExitStack() as stack:
        if directory is None:
            directory = tempfile.mkdtemp(prefix="upwell-")
            stack.callback(shutil.rmtree, directory)
        else:  # The block may change the working directory.
            directory = Path(directory).expanduser().absolute()
        try:
            address = _run("up", dir=directory, nodes=nodes, **flags).splitlines()[-1]
        except BaseException:
            with contextlib.suppress(Error):  # It may have started some of its processes.
                _run("down", dir=directory)
            raise
        stack.callback(_run, "down", dir=directory)
        try:
            yield connect(address)
        finally:
            if os.getpid() != owner:  # A forked child leaves the cluster to its parent.
                stack.pop_all()
