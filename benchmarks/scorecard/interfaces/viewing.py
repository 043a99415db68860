"""Cases of a forecast's views. The peer has the ready cube as one Zarr store, and joins nothing."""

import functools
import subprocess
import urllib.request
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
import zarrs  # noqa: F401
from support.command import UPWELL

import upwell
from scorecard.interfaces.cases import CORES, Job, Place, case, same
from scorecard.interfaces.data import cells
from scorecard.interfaces.processes import in_child, together
from scorecard.interfaces.serving import token
from scorecard.interfaces.stores import load, save, url

LEADS = np.arange(8) * np.timedelta64(6, "h").astype("m8[ns]")
DIMS = ("init", "member", "lead", "lat", "lon")


class Size(NamedTuple):
    cycles: int
    members: int
    variables: int
    grid: tuple[int, int]


SIZES = {
    "small": Size(3, 5, 10, (8, 16)),
    "usual": Size(30, 31, 10, (8, 16)),
    "tenfold": Size(300, 31, 10, (8, 16)),
    "maps": Size(3, 31, 1, (180, 360)),
}


@functools.cache
def cube(size: Size) -> xr.Dataset:
    shape = size.cycles, size.members, len(LEADS)
    variables = {
        f"v{v}": (DIMS, cells(np.arange(np.prod(shape)), v, *size.grid).reshape(*shape, *size.grid))
        for v in range(size.variables)
    }
    members = [f"m{member:02}" for member in range(size.members)]
    axes = xr.date_range("2027-01-01", periods=size.cycles), members, LEADS, *map(range, size.grid)
    return xr.Dataset(variables, dict(zip(DIMS, axes, strict=True)))


def fill(size: Size) -> None:
    def store_cycles(rank: int) -> None:
        for day in cube(size).indexes["init"][rank::CORES]:
            cycle = cube(size).sel(init=day, drop=True).assign_coords(lead=day + LEADS)
            parts = {m: cycle.sel(member=m, drop=True) for m in cycle.member.values.tolist()}
            tree = xr.DataTree.from_dict({m: part.rename(lead="time") for m, part in parts.items()})
            upwell.to_upwell(tree, url(f"forecast/{day:%Y-%m-%d}"))

    def store_all() -> None:
        upwell.connect().create_group("forecast").set_cycles("%Y-%m-%d", members="m*")
        together(CORES, lambda rank: lambda: store_cycles(rank))()
        chunks = upwell.connect()["forecast/2027-01-01/m00/v0"].chunks
        save("zarrs", "forecast", cube(size), (1, 1, *map(min, chunks, cube(size).v0.shape[2:])))

    cube(size)
    in_child(store_all)


def opened(store: str, view: str = "cube", chunks: Any = None) -> xr.Dataset:
    if store != "upwell":
        return load(store, "forecast", chunks)
    return xr.open_dataset(url("forecast"), view=view, chunks=chunks, cache=False)


def opening(store: str, size: Size, view: str) -> Job:
    def check(got: xr.Dataset) -> None:
        same(got.v0[(-1,) * (got.v0.ndim - 2)], cube(size).v0[-1, -1, -1])

    return Job(lambda: opened(store, view), check)


def reading(store: str, size: Size, keys: list[Any]) -> Job:
    v0, wanted = opened(store).v0.variable, [cube(size).v0.values[key] for key in keys]
    return Job(lambda: [v0[key].values for key in keys], lambda got: same(got, wanted), len(keys))


def across_members(store: str, size: Size, shuffled: bool) -> Job:
    keys = [np.s_[cycle, :, lead] for cycle in range(3) for lead in range(len(LEADS))]
    order = np.random.default_rng(Place.seed).permutation(len(keys))
    return reading(store, size, [keys[at] for at in order] if shuffled else keys)


def ensemble_mean(store: str, size: Size) -> Job:
    v0, wanted = opened(store, chunks={"member": -1}).v0, cube(size).v0.mean("member")
    return Job(lambda: v0.mean("member").compute(), lambda got: same(got, wanted, 1e-5))


def area_mean(store: str, size: Size) -> Job:
    v0, wanted = opened(store).v0, cube(size).v0.astype(float).mean(DIMS[3:])
    reducer = v0.upwell if store == "upwell" else v0
    return Job(lambda: reducer.mean(DIMS[3:]), lambda got: same(got, wanted, 1e-3))


def exporting(store: str, size: Size) -> Job:
    """The newest cycle."""
    out, last = Place.root() / "out.zarr", {"init": slice(size.cycles - 1, None)}

    def run() -> None:
        if store == "upwell":
            upwell.export_files(upwell.connect()["forecast"], out, view="cube", select=last)
        else:
            opened(store).isel(last).to_zarr(out)

    return Job(run, lambda _: same(xr.open_zarr(out).v0, cube(size).v0.isel(last)), repeat=False)


def first_served_map(store: str, size: Size) -> Job:
    """The peer reads its files, with no server."""
    wanted, headers = cube(size).v0[-1, -1, -1], {"Authorization": f"Bearer {token()}"}
    if store != "upwell":
        return Job(lambda: opened(store).v0[-1, -1, -1].values, lambda got: same(got, wanted))
    server = subprocess.Popen([UPWELL, "serve", "--listen=127.0.0.1:0"], stdout=subprocess.PIPE)
    assert server.stdout
    root = server.stdout.readline().decode().strip()

    def run() -> Any:
        asked = urllib.request.Request(f"{root}/current/cube/zarr/forecast", headers=headers)
        address = root + urllib.request.urlopen(asked).read().decode().strip()
        options = {"headers": headers}
        data = xr.open_zarr(address, zarr_format=3, chunks=None, storage_options=options)
        return data.v0[-1, -1, -1].values

    return Job(run, lambda got: same(got, wanted))


JOBS: dict[str, tuple[Any, ...]] = {
    "cube": (opening, "cube"),
    "best": (opening, "best"),
    "members": (across_members, True),
    "sweep": (across_members, False),
    "plume": (reading, [np.s_[..., 3, 4]]),
    "dask-mean": (ensemble_mean,),
    "area-mean": (area_mean,),
    "export": (exporting,),
    "serve": (first_served_map,),
}

for label, size in SIZES.items():
    fixture = functools.partial(fill, size)
    for name, (job, *more) in JOBS.items():
        case(f"{label}-{name}", fixture, ("upwell", "zarrs", "tensorstore"), size, *more)(job)
