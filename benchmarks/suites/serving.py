"""Time real clients on `upwell serve`, and on nginx with an export of the same array.

nginx serves the Zarr export twice, as it is and without compression, and a plain netCDF-4 file,
which netCDF4 reads by byte ranges. Every answer is checked. Times include opening the dataset.
It needs the extra `dev`, and nginx on the path.
"""

import argparse
import contextlib
import itertools
import json
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import tensorstore
import zarr
from support import command

import upwell

SIZES = {  # Shape and chunks, of float32.
    "small": ((64, 180, 360), (1, 90, 90)),
    "large": ((16, 2048, 2048), (1, 1024, 1024)),
}
NGINX = """daemon off; worker_processes {workers}; pid nginx.pid; user {user}; events {{}}
http {{ access_log off; sendfile on; keepalive_requests 1000000;
  client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t;
  scgi_temp_path t; server {{ listen 127.0.0.1:{port}; root .; }} }}"""


@contextlib.contextmanager
def running(*words: object) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen([*map(str, words)], stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def nginx(folder: Path, workers: int) -> Iterator[str]:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    (folder / "nginx.conf").write_text(
        NGINX.format(port=port, workers=workers, user=folder.owner())
    )
    with running("nginx", "-p", folder, "-c", "nginx.conf", "-e", "stderr"):
        time.sleep(1)
        yield f"http://127.0.0.1:{port}"


def with_zarr(url: str, token: str, keys: list[Any]) -> list[Any]:
    options = {"headers": {"Authorization": f"Bearer {token}"}}
    array = zarr.open_array(url, mode="r", zarr_format=3, storage_options=options)
    return [array[key] for key in keys]


def with_tensorstore(url: str, token: str, keys: list[Any]) -> list[Any]:
    place = {"driver": "http", "base_url": f"{url}/", "headers": [f"Authorization: Bearer {token}"]}
    array = tensorstore.open({"driver": "zarr3", "kvstore": place}).result()
    return [array[key].read().result() for key in keys]


def with_netcdf(url: str, token: str, keys: list[Any]) -> list[Any]:
    with netCDF4.Dataset(url.replace("://", f"://me:{token}@")) as file:
        file.set_auto_mask(False)
        return [file["field"][key] for key in keys]


def store_field(address: str, size: str, folder: Path, seed: int) -> Any:
    """A smooth field with noise in its low bits, in the cluster and in files."""
    shape, chunks = SIZES[size]
    cells = np.random.default_rng(seed).standard_normal(shape, np.float32).cumsum(axis=2)
    array = upwell.connect(address).create_array(f"{size}/field", shape, "f4", chunks=chunks)
    for step, values in enumerate(cells):
        array[step] = values
    upwell.export_files(array, folder / f"{size}.zarr")
    upwell.export_files(array, folder / f"{size}.nc", compress=False)
    zarr.create_array(folder / f"{size}-raw.zarr", data=cells, chunks=chunks, compressors=None)
    return cells


def compare(size: str, cells: Any, ours: str, theirs: str, token: str, repeats: int) -> None:
    stores = {
        "upwell": f"{ours}/zarr/{size}/field",
        "nginx": f"{theirs}/{size}.zarr",
        "nginx_raw": f"{theirs}/{size}-raw.zarr",
    }
    files = {"upwell": f"{ours}/dap/{size}", "nginx": f"{theirs}/{size}.nc#mode=bytes"}
    clients: list[tuple[Callable[..., list[Any]], dict[str, str]]] = [
        (with_zarr, stores),
        (with_tensorstore, stores),
        (with_netcdf, files),
    ]
    jobs: dict[str, list[Any]] = {
        "whole": [...],
        "steps": [*range(len(cells))],
        "series": [np.s_[:, 50, 70]],
    }
    for (read, urls), (job, keys) in itertools.product(clients, jobs.items()):
        milliseconds: dict[str, list[int]] = {server: [] for server in urls}
        for _, (server, url) in itertools.product(range(repeats), urls.items()):
            began = time.perf_counter()
            answers = read(url, token, keys)
            milliseconds[server].append(round(1000 * (time.perf_counter() - began)))
            assert all(np.array_equal(a, cells[k]) for a, k in zip(answers, keys, strict=True))
        client = read.__name__.removeprefix("with_")
        print(json.dumps({"size": size, "client": client, "job": job, **milliseconds}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("size", choices=SIZES)
    parser.add_argument("--workers", type=int, default=4, help="of each server")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--work", type=Path, help="where the cluster and the files go")
    args = parser.parse_args()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.work)))
        flags = "--nodes=2", "--memory=2GiB", "--disk=4GiB"
        address = stack.enter_context(command.running_cluster(folder / "cluster", *flags))
        cells = store_field(address, args.size, folder, args.seed)
        command.upwell("flush", "--cluster", address)
        serve = "serve", "--cluster", address, "--listen=127.0.0.1:0", f"--workers={args.workers}"
        server = stack.enter_context(running(command.UPWELL, *serve))
        assert server.stdout is not None
        ours = server.stdout.readline().strip()
        theirs = stack.enter_context(nginx(folder, args.workers))
        token = (folder / "cluster/credentials/reader/token").read_text().strip()
        compare(args.size, cells, ours, theirs, token, args.repeats)


if __name__ == "__main__":
    main()
