"""A few seeds of `routes`: what goes in by any way comes out as it was, by every way."""

import pytest

from routes.checking import checker
from routes.ways_in import ROUTES

SEEDS_EACH = 40  # It stops at the first that the route takes.


@pytest.fixture(scope="module")
def own(tmp_path_factory):
    with checker(tmp_path_factory.mktemp("routes")) as running:
        yield running


@pytest.mark.parametrize("route", ROUTES)
def test_cells_come_out_as_their_files_had_them(own, route):
    own.differences.clear()
    first = SEEDS_EACH * [*ROUTES].index(route)
    assert any(own.check(seed, [route]) for seed in range(first, first + SEEDS_EACH))
    assert own.differences == []
