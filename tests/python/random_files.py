"""Makes netCDF files and Zarr stores of many kinds, each from a seeded generator."""

import cftime
import h5py
import netCDF4
import numcodecs
import numpy as np
import xarray as xr
import zarr
from zarr import codecs

CALENDARS = [
    ["standard", "gregorian", "proleptic_gregorian"],
    ["noleap", "365_day"],
    ["360_day"],
    ["julian"],
    ["all_leap", "366_day"],
]
PACKINGS = [
    {},
    {"dtype": "f4"},
    {"dtype": "f4", "_FillValue": np.float32(1e20)},
    {"dtype": "f8", "missing_value": -999.0, "_FillValue": None},
    {"dtype": "i2", "scale_factor": 0.01, "add_offset": 3.0, "_FillValue": -32768},
    {"dtype": "i2", "scale_factor": np.float32(0.01), "add_offset": np.float32(3), "_FillValue": 7},
    {"dtype": "i4", "scale_factor": np.float32(0.001), "_FillValue": -1},
    {"dtype": "i1", "_Unsigned": "true", "scale_factor": 0.25, "_FillValue": -1},
]
FORMATS = ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA", "NETCDF4_CLASSIC"]
CLASSIC_TYPES = ["i1", "i2", "i4", "f4", "f8", "S1"]
ALL_TYPES = [*CLASSIC_TYPES, "u1", "u2", "u4", "i8", "u8"]


def picker(rng):
    return lambda choices: choices[rng.integers(len(choices))]


def random_series(rng, folder):
    """Files in the order of their times, of which each has its own name, format and encoding."""
    pick = picker(rng)
    calendars, year = pick(CALENDARS), pick([1850, 2020, 2200])
    pace = np.timedelta64(pick([250, 3600_000, 21600_000, 86400_000]), "ms").item()
    start = cftime.datetime(year, 2, 27, calendar=calendars[0])
    files, taken = [], 0
    for number in rng.permutation(rng.integers(2, 5)):
        steps = pick([1, 1, 2, 3])
        time = np.array([start + pace * step for step in range(taken, taken + steps + 1)])
        taken += steps
        sst = np.where(rng.random((steps, 3)) < 0.2, np.nan, rng.uniform(0, 50, (steps, 3)))
        leads = np.array(rng.integers(0, 99, steps), pick(["m8[D]", "m8[h]", "m8[ms]"]))
        seen = np.datetime64(f"{year}-01-01", "ns") + leads
        seen[1:2] = leads[2:] = "NaT"
        width = pick(["i1", "i2", "i4"])
        dataset = xr.Dataset(
            {
                "sst": (("time", "x"), sst, {"units": "K"}),
                "count": ("time", np.full(steps, np.iinfo(width).max, width)),
                "wet": ("time", rng.random(steps) < 0.5),
                "lead": ("time", leads.astype(pick(["m8[ms]", "m8[ns]"]))),
                "seen": ("time", seen),
                "ship": ("time", ["é" * rng.integers(1, 80) for _ in range(steps)]),
                "edges": (("time", "nv"), np.stack([time[:-1], time[1:]], 1)),
                "run": ((), pick([1.0, 2.0])),
            },
            {"time": ("time", time[:-1], {"bounds": "edges"}), "x": np.arange(3, dtype=width)},
        )
        dataset["sst"] = dataset.sst.T if rng.random() < 0.2 else dataset.sst
        dataset.sst.encoding = dict(pick(PACKINGS))
        units = f"{pick(['days', 'hours', 'seconds'])} since {year - pick([0, 1, 50])}-02-27"
        dataset.time.encoding = {"units": units, "calendar": pick(calendars), "dtype": "f8"}
        dataset.edges.encoding = {"dtype": "f8"}
        files.append(folder / f"{number}.nc")
        if classic := rng.random() < 0.4:
            dataset.lead.encoding = dataset.seen.encoding = {"dtype": "f8"}
        dataset.to_netcdf(files[-1], format="NETCDF3_64BIT" if classic else "NETCDF4")
    return files


def random_cells(rng, shape, dtype):
    """Any bits at all, though with many repeats, so that they can be compressed."""
    dtype = np.dtype(dtype)
    if dtype.kind in "bU":
        return (
            rng.integers(0, 999, shape).astype(dtype)
            if dtype.kind == "U"
            else rng.random(shape) < 0.5
        )
    values = np.frombuffer(rng.bytes(5 * dtype.itemsize), dtype)
    return np.asarray(values[rng.integers(0, 5, shape)], dtype)


def random_box(rng, shape):
    """Mostly all of it."""
    if rng.random() < 0.6:
        return tuple(slice(0, n) for n in shape)
    return tuple(slice(*sorted(rng.choice(n + 1, 2, replace=n == 0))) for n in shape)


def _storage(rng, lengths, dtype):
    pick = picker(rng)
    options = {"endian": pick(["native", "big"])} if dtype[1] != "1" else {}
    if lengths and rng.random() < 0.7:
        options |= {
            "chunksizes": [rng.integers(1, (n or 12) + 1) for n in lengths],
            "compression": pick([None, "zlib", "zlib", "zstd"]),
            "shuffle": pick([True, False]),
            "fletcher32": pick([True, False, False]),
        }
    return options


def _add_variable(rng, file, name, dtype, dims, sizes):
    """Its storage is random, and some of its cells may stay unwritten."""
    lengths = [0 if file.dimensions[dim].isunlimited() else sizes[dim] for dim in dims]
    options = _storage(rng, lengths, dtype) if file.data_model.startswith("NETCDF4") else {}
    stored = np.dtype(dtype).newbyteorder(">" if options.get("endian") == "big" else "=")
    fill = np.array(7).astype(dtype) if name.endswith("0") else None
    variable = file.createVariable(name, stored, dims, fill_value=fill, **options)
    variable.set_auto_maskandscale(False)
    variable.long_name, variable.flags = f"°{name}", np.int16([1, 2])
    box = random_box(rng, [sizes[dim] for dim in dims])
    if (cells := random_cells(rng, [span.stop - span.start for span in box], dtype)).size:
        variable[box or ...] = cells


def random_netcdf_series(rng, folder):
    """Files in order, of the same variables and types. All else differs between them."""
    pick, start, files = picker(rng), 0, []
    sizes = {"y": rng.integers(1, 9), "x": rng.integers(1, 12)}
    is_modern = rng.random() < 0.5
    shapes = [("time", "y", "x"), ("time", "y", "x"), ("time", "x"), ("time",), ("y", "x"), ()]
    shapes += [("y", "time", "x")] * is_modern
    variables = {
        f"{pick(['', 'inner/']) * is_modern}v{n}": (pick(types), pick(shapes))
        for types in [ALL_TYPES if is_modern else CLASSIC_TYPES]
        for n in range(6)
    }
    for number in range(rng.integers(1, 5)):
        sizes["time"] = pick([1, 1, 3, 7, 8])
        files.append(folder / f"{number}.nc")
        with netCDF4.Dataset(files[-1], "w", format="NETCDF4" if is_modern else pick(FORMATS)) as f:
            f.history = "h" * rng.integers(99)
            for dim, length in sizes.items():
                f.createDimension(dim, pick([None, None, length]) if dim == "time" else length)
            f.createVariable("time", "f8", "time")[:] = range(start, start + sizes["time"])
            f["time"].units = "days since 2000-01-01"
            f.createVariable("map", "f4", ("y", "x"))[:] = np.eye(sizes["y"], sizes["x"])
            for name, (dtype, dims) in variables.items():
                _add_variable(rng, f, name, dtype, dims, sizes)
        start += sizes["time"]
    return files


def random_hdf5(rng, path):
    """As h5py and h5netcdf write it, with the newest kinds of chunk index."""
    pick = picker(rng)
    with h5py.File(path, "w", libver=pick(["earliest", "v110"])) as file:
        for number in range(5):
            shape, dtype = (
                rng.integers(1, 9, rng.integers(1, 4)),
                pick(["<f4", ">i2", "<u8", ">f8"]),
            )
            options = {"fillvalue": pick([None, 9])}
            if rng.random() < 0.8:
                options |= {
                    "chunks": tuple(rng.integers(1, shape + 1)),
                    "maxshape": tuple(pick([None, n]) for n in shape),
                    "compression": pick([None, "gzip"]),
                    "shuffle": pick([True, False]),
                }
            box, group = random_box(rng, shape), file.create_group(f"g{number}")
            dataset = group.create_dataset("v", shape, dtype, **options)
            dataset[box] = random_cells(rng, [span.stop - span.start for span in box], dtype)
    return path


def _zarr2_options(rng, dtype):
    pick = picker(rng)
    blosc = numcodecs.Blosc(pick(["lz4", "zstd", "zlib", "blosclz"]), shuffle=pick([0, 1, 2]))
    filters = [[], [], [numcodecs.Shuffle(dtype.itemsize)], [numcodecs.Fletcher32()]]
    filters += [[numcodecs.Delta(dtype)]] * (dtype.kind in "iu")
    filters += [[numcodecs.BitRound(5)]] * (dtype.str in ("<f4", "<f8"))
    compressors = [
        None,
        blosc,
        numcodecs.Zlib(),
        numcodecs.GZip(),
        numcodecs.Zstd(),
        numcodecs.LZ4(),
    ]
    return {
        "filters": pick(filters),
        "compressors": pick(compressors),
        "order": pick("CF"),
        "chunk_key_encoding": {"name": "v2", "separator": pick("./")},
    }


def _zarr3_options(rng, chunks):
    pick = picker(rng)
    compressors = [codecs.BloscCodec(), codecs.GzipCodec(), codecs.ZstdCodec(checksum=True)]
    options = {
        "filters": [codecs.TransposeCodec(order=rng.permutation(len(chunks)).tolist())]
        * pick([0, 1, 2]),
        "serializer": codecs.BytesCodec(endian=pick(["little", "big"])),
        "compressors": [pick(compressors)] * pick([0, 1, 1])
        + [codecs.Crc32cCodec()] * pick([0, 1]),
        "chunk_key_encoding": {"name": pick(["default", "v2"]), "separator": pick("./")},
    }
    if chunks and rng.random() < 0.5:
        shape = tuple(length * pick([1, 2, 3]) for length in chunks)
        options["shards"] = {"shape": shape, "index_location": pick(["start", "end"])}
    return options


def random_zarr(rng, path):
    pick, version = picker(rng), int(rng.integers(2, 4))
    root = zarr.create_group(path, zarr_format=version, attributes={"title": ["°", 1.5]})
    for number in range(6):
        shape = rng.integers(1, 12, pick([0, 1, 2, 2, 3, 3, 4])).tolist()
        chunks = tuple(int(rng.integers(1, n + 3)) for n in shape)
        dtype = np.dtype(pick([*ALL_TYPES, "?", "f2", "c8", "c16", "U3", "S4", "M8[s]", "m8[ms]"]))
        dims = [f"d{number}{axis}" for axis in range(len(shape))]
        if version == 2:
            dtype = dtype.newbyteorder(pick("<<>"))
            options = _zarr2_options(rng, dtype) if shape else {}
            options["attributes"] = pick([{}, {"_ARRAY_DIMENSIONS": dims}])
        else:
            options = _zarr3_options(rng, chunks) | {"dimension_names": pick([None, dims])}
        fill = pick([None, 3]) if dtype.kind in "iufc" else None
        array = root.create_array(
            f"{pick(['', 'a/', 'a/b/'])}v{number}", shape=shape, dtype=dtype, chunks=chunks,
            fill_value=fill, **options,
        )  # fmt: skip
        box = random_box(rng, shape)
        array[box] = random_cells(rng, [span.stop - span.start for span in box], dtype)
    if rng.random() < 0.5:
        zarr.consolidate_metadata(path)
    return path
