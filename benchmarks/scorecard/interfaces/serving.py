"""Cases of `upwell serve`. The peer is Zarr from a static web server, also for OPeNDAP."""

import socket
import subprocess
from collections.abc import Callable
from typing import Any

import netCDF4
import numpy as np
import tensorstore as ts
import xarray as xr
import zarrs  # noqa: F401
from support.command import UPWELL

from scorecard.interfaces.cases import Job, Place, case, same
from scorecard.interfaces.data import FIELD_CHUNKS, SMALL, cells, dataset, field
from scorecard.interfaces.processes import in_child, together
from scorecard.interfaces.selecting import reads, scattered
from scorecard.interfaces.stores import save
from scorecard.rig import FORK

SERVERS: dict[str, str] = {}


def serve_files(listener: socket.socket) -> None:
    from aiohttp import web

    (app := web.Application()).router.add_static("/zarr", Place.root())
    web.run_app(app, sock=listener, print=None, access_log=None)


def served() -> None:
    def fill() -> None:
        for store in ("upwell", "zarrs"):
            save(store, "field", field()[["v0"]], FIELD_CHUNKS)
            save(store, "many", dataset(500, SMALL), SMALL)

    field()
    in_child(fill)
    words = [UPWELL, "serve", "--listen=127.0.0.1:0"]
    server = subprocess.Popen(words, stdout=subprocess.PIPE, text=True)
    assert server.stdout
    SERVERS["upwell"] = server.stdout.readline().strip().removeprefix("http://")
    listener = socket.create_server(("127.0.0.1", 0), backlog=1024)
    SERVERS["static"] = f"127.0.0.1:{listener.getsockname()[1]}"
    for _ in range(4):
        FORK.Process(target=serve_files, args=(listener,)).start()


def token() -> str:
    return (Place.run / "cluster/credentials/reader/token").read_text().strip()


def zarr_url(store: str, name: str) -> str:
    return f"http://{SERVERS[store]}/zarr/{name}" + ".zarr" * (store != "upwell")


def over_zarr(store: str) -> Callable[..., Any]:
    headers = [f"Authorization: Bearer {token()}"] * (store == "upwell")
    kvstore = {"driver": "http", "base_url": zarr_url(store, "field") + "/v0/", "headers": headers}
    array = ts.open({"driver": "zarr3", "kvstore": kvstore}).result()
    return lambda key: array[key].read().result()


def over_dap(store: str) -> Callable[..., Any]:
    if store != "upwell":
        return over_zarr(store)
    file = netCDF4.Dataset(f"http://me:{token()}@{SERVERS[store]}/dap/field")
    file.set_auto_mask(False)
    return lambda key: file["v0"][key]


@case("http-zarr-1", served, ("upwell", "static"), over_zarr, 1, 5)
@case("http-zarr-16", served, ("upwell", "static"), over_zarr, 16, 5)
@case("dap-1", served, ("upwell", "static"), over_dap, 1, 5)
@case("dap-16", served, ("upwell", "static"), over_dap, 16, 5)
def clients(store: str, connect: Callable[..., Any], count: int, steps: int) -> Job:
    """Between them they read 288 chunks of 1.3 MB, each one after another."""
    starts = np.arange(288).reshape(count, -1) * steps

    def prepare(rank: int) -> Callable[[], list[Any]]:
        read = connect(store)
        return lambda: [read(np.s_[t : t + steps])[:, ::31].copy() for t in starts[rank].tolist()]

    wanted = field().v0.values[: 288 * steps, ::31]
    return Job(together(count, prepare), lambda got: same(np.reshape(got, wanted.shape), wanted))


@case("dap-point", served, ("upwell", "static"))
def points_over_dap(store: str) -> Job:
    return reads(over_dap(store), list(zip(*(at.tolist() for at in scattered(100)), strict=True)))


@case("http-open-500", served, ("upwell", "static"))
def opening_over_http(store: str) -> Job:
    options = {"headers": {"Authorization": f"Bearer {token()}"}} if store == "upwell" else None
    return Job(
        lambda: xr.open_zarr(
            zarr_url(store, "many"), zarr_format=3, chunks=None, storage_options=options
        ),
        lambda data: same(data.v499, cells(range(4), 499, 45, 90)),
    )
