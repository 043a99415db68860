"""Short campaigns of faults on real processes. campaign.py runs long ones."""

import json
import os
import shutil
import subprocess
import sys

import campaign
import pytest
from history import OK

CRASHES = ["kill_committer", "pause_node", "pause_readers", "wipe_disk", "kill_everything"]
CAMPAIGNS = {
    "crashes": (CRASHES, {}),
    "crashes with leases": (CRASHES, {"lease": "800ms"}),
    "damage": (["corrupt_disk", "kill_while_draining"], {"tls": "on"}),
}
either_way = pytest.mark.parametrize(
    "settings", [{}, {"lease": "800ms"}], ids=["by default", "with leases"]
)


@pytest.mark.parametrize("name", CAMPAIGNS)
def test_the_promises_hold_under(name, tmp_path):
    faults, settings = CAMPAIGNS[name]
    verdict, witnessed = campaign.campaign(tmp_path, faults, seed=1, nodes=4, **settings)
    assert not verdict.violations, str(verdict)
    assert all(verdict.counts[kind, OK] for kind in ("write", "read", "append", "snapshot", "wait"))
    assert bool(witnessed["reads_already_there"]) == ("lease" in settings)
    assert bool(witnessed["lease_recalls"]) == ("lease" in settings)


@either_way
def test_the_promises_hold_when_clocks_stop(tmp_path, settings):
    faults, scenes = ["freeze_node", "freeze_readers"], ["swept", "ranked", "asleep", "mobbed"]
    verdict, witnessed = campaign.campaign(
        tmp_path, faults, seed=1, only=scenes, nodes=4, **settings
    )
    assert not verdict.violations, str(verdict)
    assert bool(verdict.ambushes) == ("lease" in settings)
    assert verdict.collectives and witnessed["helped_reads"]


def can_cut():
    probe = ["unshare", "--net", "--mount", "nft", "add table ip probe"]
    tools = all(map(shutil.which, ["unshare", "nft", "ip", "ss"]))
    return tools and os.geteuid() == 0 and subprocess.run(probe).returncode == 0


@pytest.mark.skipif(not can_cut(), reason="needs root, namespaces, nftables and iproute2")
@either_way
def test_the_promises_hold_when_the_committer_is_cut_off(tmp_path, settings):
    flags = ["--narrow", "--rounds=1", "--faults=cut_committer"]
    flags.append("--settings=" + json.dumps({"nodes": 3} | settings))
    subprocess.run([sys.executable, campaign.__file__, tmp_path, *flags], check=True)


@either_way
def test_a_cluster_that_really_loses_writes_is_caught(tmp_path, settings):
    verdict, _ = campaign.campaign(
        tmp_path, [], seed=1, disaster="rewind_everything", nodes=3, **settings
    )
    assert any("several appends" in line or "were published" in line for line in verdict.violations)
