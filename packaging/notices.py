"""Copies the licences of conda packages, and of all that they depend on, into a folder.

Usage: notices.py ENVIRONMENT FOLDER PACKAGE...
"""

import json
import re
import shutil
import sys
from pathlib import Path

# Some libraries depend on these, but nothing of them reaches the wheel.
NOT_SHIPPED = {"ca-certificates", "libgcc", "libgcc-ng", "libstdcxx-ng", "zlib"}


def main(environment: str, folder: str, *wanted: str) -> None:
    records = [json.loads(path.read_text()) for path in Path(environment).glob("conda-meta/*.json")]
    installed = {record["name"]: record for record in records}
    pending, lines = list(wanted), {}
    while pending:
        name = re.split(r"[ =<>]", pending.pop())[0]
        if name in lines or name in NOT_SHIPPED or name.startswith("__"):
            continue
        record = installed[name]
        pending += record["depends"]
        lines[name] = f"{name} {record['version']}: {record['license']}\n"
        texts = Path(record["extracted_package_dir"], "info/licenses")
        if name == "libstdcxx":
            texts = Path(environment, "share/licenses/libstdc++")
        shutil.copytree(texts, Path(folder, name))
    heading = "This wheel holds parts of these packages, as conda-forge builds them.\n\n"
    Path(folder, "README").write_text(heading + "".join(sorted(lines.values())))


if __name__ == "__main__":
    main(*sys.argv[1:])
