"""An append that other clients keep getting ahead of."""

import numpy as np
import pytest

import upwell
from upwell import _commit


def test_it_gives_up_after_its_timeout(store, name, monkeypatch):
    array = store.create_array(name, 0, "f4")
    bind, tries, clock_s = _commit.Draft.bind_to_labels, [], [0.0]

    def lose(draft):
        bind(draft)
        tries.append(draft)
        clock_s[0] += array._session.endpoint.timeout_s / 10
        array._session.writer().commit(grow(len(tries)))

    def grow(length):
        edits = _commit.Draft(0).edits
        edits.resize(array._native.info().id, [length])
        return edits

    class Clock:
        monotonic, sleep = lambda: clock_s[0], lambda _: None

    monkeypatch.setattr(_commit.Draft, "bind_to_labels", lose)
    monkeypatch.setattr(_commit, "time", Clock)
    with pytest.raises(upwell.Unavailable, match="appended first"):
        array.append(np.float32(1))
    assert 10 <= len(tries) <= 12
    assert np.isnan(array[:]).all()
