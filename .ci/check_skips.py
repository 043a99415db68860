"""Fails if a test was skipped for want of something that `./run test` can install here.

Takes the JUnit reports of pytest and ctest. A skipped test's reason must name what it lacks.
"""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

DEPENDENCIES = Path(__file__).resolve().parents[1] / "packaging/dependencies.txt"
NEVER_INSTALLED = ["public samples", "ThreadSanitizer"]


def excuses(stage: str) -> list[str]:
    words = list(NEVER_INSTALLED)
    if stage != "newest":  # Python 3.11 holds the other stages at zarr 3.1.
        words.append("zarr is too old")
    if os.environ.get("UPWELL_PACKAGES") == "conda":
        rows = re.findall(r"^(?:test|newer) +(\S+) +-$", DEPENDENCIES.read_text(), re.MULTILINE)
        words += [re.split("[-,]", names)[0] for names in rows if "etcd" not in names]
    if not shutil.which("micromamba"):
        words += ["micromamba", "weed"]
    if os.geteuid() != 0:
        words.append("root")
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
        words.append("namespaces")
    if subprocess.run(["unshare", "-m", "/sbin/losetup", "--find"], capture_output=True).returncode:
        words.append("loop device")
    return words


def main() -> None:
    unexcused = []
    for report in sys.argv[1:]:
        excused = re.compile(rf"\b({'|'.join(excuses(Path(report).stem))})\b", re.IGNORECASE)
        for case in ElementTree.parse(report).iter("testcase"):
            skipped = case.find("skipped")
            if skipped is None or skipped.get("type") == "pytest.xfail":
                continue
            # ctest has the reason only in the test's output, on the line after this word.
            said = re.search(r"Skipped\n(.*)", case.findtext("system-out", ""))
            reason = said[1] if said else skipped.get("message", "")
            if not excused.search(reason):
                unexcused.append(f"{case.get('name')} must not be skipped here: {reason}")
    sys.exit("\n".join(unexcused) or None)


if __name__ == "__main__":
    main()
