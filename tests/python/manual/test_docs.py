"""Runs the examples of the manual, as they are written."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

import upwell

ROOT = Path(__file__).resolve().parents[3]
PATH = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"


def examples(page, languages="python"):
    blocks = re.findall(rf"^```({languages})\n(.*?)^```", (ROOT / page).read_text(), re.M | re.S)
    assert blocks
    return blocks


def run(words, folder, **variables):
    environment = os.environ | {"PATH": PATH, "MPLBACKEND": "agg", **variables}
    done = subprocess.run(words, cwd=folder, env=environment, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


def test_the_readme(tmp_path):
    for _, code in examples("README.md"):
        assert run(["python", "-c", code], tmp_path)


def test_the_python_page(tmp_path):
    code = "".join(code for _, code in examples("docs/python.md"))
    with upwell.local_cluster(nodes=2) as cluster:
        assert "pattern" in run(["python", "-c", code], tmp_path, UPWELL_CLUSTER=cluster.address)


@pytest.mark.parametrize("page", ["xarray", "cycles", "ranks", "views"])
def test_the_recipes(tmp_path, page):
    code = "".join(code for _, code in examples(f"docs/{page}.md"))
    with upwell.local_cluster(nodes=2) as cluster:
        run(["python", "-c", code], tmp_path, UPWELL_CLUSTER=cluster.address)


def test_the_history_page(tmp_path):
    code = "".join(code for _, code in examples("docs/history.md"))
    with upwell.local_cluster(nodes=2) as cluster:
        assert "deleted" in run(["python", "-c", code], tmp_path, UPWELL_CLUSTER=cluster.address)


def test_the_guide(tmp_path):
    steps = [
        code if language == "sh" else f"python - <<'END'\n{code}END\n"
        for language, code in examples("docs/guide.md", "python|sh")
    ]
    run(["bash", "-ec", "trap 'upwell down --dir cluster' EXIT\n" + "".join(steps)], tmp_path)
    made = {"analyst.png", "modeller.png", "operator.png", "nino.nc", "window.zarr"}
    assert made <= {path.name for path in tmp_path.iterdir()}
