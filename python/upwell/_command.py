"""The `upwell` command: verbs for files, and `serve`, run here, and the rest in the native one."""

import os
import signal
import sys
from pathlib import Path
from typing import NoReturn

NATIVE_COMMAND = Path(__file__).with_name("bin") / "upwell"


def main() -> NoReturn:
    if sys.argv[1:2] in (["import"], ["attach"], ["export"]):
        from upwell._files import command

        sys.exit(command.main(sys.argv[1:]))
    if sys.argv[1:2] == ["serve"]:
        from upwell._serving.command import main as serve

        sys.exit(serve(sys.argv[2:]))
    for ignored_by_python in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(ignored_by_python, signal.SIG_DFL)
    os.execv(NATIVE_COMMAND, [str(NATIVE_COMMAND), *sys.argv[1:]])
