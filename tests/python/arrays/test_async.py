"""Calls from asyncio that are cancelled."""

import asyncio
import contextlib

import numpy as np
import pytest


async def cancel_once_begun(call):
    task = asyncio.ensure_future(call)
    await asyncio.sleep(0.005)
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


@pytest.fixture
def large(store, name):
    return store.create_array(name, (32, 512, 512), "f4", fill_value=0)


def test_a_cancelled_write_has_let_go_of_its_cells(large):
    async def main():
        cells = np.ones(large.shape, "f4")
        await cancel_once_begun(large.write_async(..., cells))
        cells[:] = 2

    asyncio.run(main())
    assert np.unique(large[:]).tolist() in ([0], [1])


def test_a_cancelled_read_has_let_go_of_its_buffer(large):
    large[:] = 1
    out = np.zeros(large.shape, "f4")

    async def main():
        await cancel_once_begun(large.read_async(..., out=out))
        out[:] = 2

    asyncio.run(main())
    assert (out == 2).all()
