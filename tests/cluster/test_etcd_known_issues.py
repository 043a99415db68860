"""What still goes wrong around etcd. The README's known issues describe each."""

import pytest
from harness import wait_until
from test_deployment import Deployment


@pytest.mark.xfail(raises=AssertionError, reason="they cannot tell that no disk is old")
def test_two_members_start_after_a_power_cut_that_the_third_did_not_survive(tmp_path):
    site = Deployment(tmp_path)
    try:
        site.found()
        for machine in (1, 2, 3):
            site.stop("etcd", machine)
        for machine in (1, 2):
            site.start("etcd", machine)
        wait_until(lambda: site.run("admin", "flush", "--timeout=2s").returncode == 0, 5)
    finally:
        site.scrap()
