"""Each test asserts the right behaviour where one of the README's known issues breaks it."""

import pytest
from serving.test_public import _running, get, server, shown, site, store  # noqa: F401
from serving.test_public_steps import chunk_at, run  # noqa: F401

# ruff: noqa: F811

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see the README's known issues"
)


def test_a_public_read_of_a_step_that_is_then_overwritten_ends_no_address(run, server, get, shown):
    chunk_at(get, f"/zarr/{shown}")
    run["sst"][1] = 9
    assert server.get(f"/zarr/{shown}/sst/c/0/0/0")[0] == 200
