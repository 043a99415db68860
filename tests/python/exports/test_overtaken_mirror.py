"""A mirror in a directory that wakes after a takeover. test_buckets.py has the same in S3."""

import itertools
import os

import numpy as np
import pytest
from mirrored import new_run, of_copy, of_source, on_other_machines

import upwell

pytestmark = pytest.mark.filterwarnings("ignore:Object at .upwell-mirror")


def amid_a_change(patch, number, rival):
    """Holds up that change among the chunks until `rival` has returned."""
    count, waiting = itertools.count(), [rival]

    def held_up(real):
        def change(*paths, **options):
            if any("/c/" in f"{path}/" for path in paths) and next(count) == number:
                waiting.pop()()
            return real(*paths, **options)

        return change

    for call in ("rename", "replace", "unlink"):
        patch.setattr(os, call, held_up(getattr(os, call)))
    return waiting


def test_no_write_that_was_held_up_lands_after_a_takeover(store, name, tmp_path, monkeypatch):
    def rival():
        run["sst"][0], run["sst"][1] = 0, 6
        run.create_array("old", 1, "i4")[:] = 2
        upwell.mirror_files(run, target)

    on_other_machines(monkeypatch, silent=True)
    for number in itertools.count():
        run = new_run(store, f"{name}/{number}", 0, 6, chunks=(1, 3, 3))
        run.create_array("old", 1, "i4")[:] = 1
        upwell.mirror_files(run, target := tmp_path / str(number))
        run["sst"][0], run["sst"][1] = 1, np.nan
        run.delete("old")
        with monkeypatch.context() as patch:
            waiting = amid_a_change(patch, number, rival)
            try:
                upwell.mirror_files(run, target, workers=1)
            except OSError as error:
                assert not waiting and "claim" in str(error)
        np.testing.assert_equal(of_copy(target), of_source(run), str(number))
        if waiting:
            break
    assert number >= 3
