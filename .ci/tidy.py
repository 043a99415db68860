"""Runs clang-tidy on the files that are named, but for those that ccache knows to have passed.

ccache takes clang-tidy for a compiler. So a verdict lasts until the file, a header that it reads,
its flags, the checks or clang-tidy's version change. A failure is never kept.
"""

import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUILD = ROOT / "build"
AS_COMPILER = ROOT / ".ci/tidy_as_compiler"


def compile_commands() -> dict[Path, list[str]]:
    """The compiler and flags of each file, also of those that are compiled in groups."""
    commands: dict[Path, list[str]] = {}
    for entry in json.loads((BUILD / "compile_commands.json").read_text()):
        words, files = shlex.split(entry["command"]), [entry["file"]]
        if "/Unity/" in entry["file"]:
            files = re.findall(r'#include "(.*)"', Path(entry["file"]).read_text())
        commands |= {Path(file).resolve(): words[: words.index("-o")] for file in files}
    return commands


def passes(source: Path, command: list[str]) -> bool:
    verdict = BUILD / "tidy" / source.relative_to(ROOT).with_suffix(".o")
    verdict.parent.mkdir(parents=True, exist_ok=True)
    ccache = {
        "CCACHE_PREFIX": str(AS_COMPILER),
        "CCACHE_DEPEND": "1",
        "CCACHE_COMPILERCHECK": f"{os.environ['CLANG_TIDY']} --version",
        "CCACHE_EXTRAFILES": f"{ROOT}/.clang-tidy:{AS_COMPILER}",
    }
    done = subprocess.run(
        ["ccache", *command, "-MD", "-MF", f"{verdict}.d", "-o", verdict, "-c", source],
        cwd=BUILD,
        env=os.environ | ccache,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    if done.returncode:
        print(f"{source}:\n{done.stdout}", flush=True)
    return done.returncode == 0


def main() -> None:
    jobs, *names = sys.argv[1:]
    sources = [Path(name).resolve() for name in names]
    commands = compile_commands()
    with ThreadPoolExecutor(int(jobs)) as pool:
        verdicts = list(pool.map(passes, sources, [commands[source] for source in sources]))
    print(f"clang-tidy finds fault with {verdicts.count(False)} of {len(sources)} files.")
    sys.exit(not all(verdicts))


if __name__ == "__main__":
    main()
