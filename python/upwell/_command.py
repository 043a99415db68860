"""The `upwell` command: verbs for files, and `serve`, run here, and the rest in the native one."""

import os
import signal
import sys
from typing import NoReturn

from upwell._local import NATIVE_COMMAND


def main() -> NoReturn:
    if sys.argv[1:2] in (["import"], ["attach"], ["export"], ["mirror"]):
        from upwell._files import command

        sys.exit(command.main(sys.argv[1:]))
    if sys.argv[1:2] == ["serve"]:
        from upwell._serving.command import main as serve

        sys.exit(serve(sys.argv[2:]))
    for ignored_by_python in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(ignored_by_python, signal.SIG_DFL)
    os.execv(NATIVE_COMMAND, [str(NATIVE_COMMAND), *sys.argv[1:]])
