"""A model that writes netCDF in a process of its own, one call at a time, and can be killed."""

import os
import pickle
import subprocess
import sys

import netCDF4
import numpy as np

SHAPE = (6, 1024)  # A row fills a page, which a file system can tell has never been written.
FIELDS = ("temp", "salt")


def field(name, step, run=0, land=None):
    """What a whole record holds. Land may be "fixed", or "moving" like a tide."""
    cells = np.arange(np.prod(SHAPE), dtype="f4").reshape(SHAPE) % 7 + 1
    cells += 10 * step + 1000 * run + 500 * FIELDS.index(name)
    if land:
        cells[-2:, -100:] = np.nan
    if land == "moving":
        cells[1, 10 * step : 10 * step + 20] = np.nan
    return cells


class Writer:
    def create(self, path, format="NETCDF4", fill=True, fields=FIELDS, length=None, zlib=False):
        self.file = netCDF4.Dataset(path, "w", format=format)
        if not fill:
            self.file.set_fill_off()
        for dim, size in zip(("time", "y", "x"), (length, *SHAPE), strict=True):
            self.file.createDimension(dim, size)
        self.file.createVariable("time", "f8", "time").units = "hours since 2027-01-06"
        self.file.createVariable("y", "f4", "y")[:] = range(SHAPE[0])
        chunks = {"chunksizes": (1, 3, SHAPE[1]), "zlib": zlib} if format == "NETCDF4" else {}
        for name in fields:
            self.file.createVariable(
                name, "f4", ("time", "y", "x"), fill_value=-9 if fill else False, **chunks
            )
        self.file.sync()

    def open(self, path):
        self.file = netCDF4.Dataset(path, "a")

    def put(self, name, key, cells):
        self.file[name][key] = np.ma.masked_invalid(cells)
        self.file.sync()

    def record(self, index, step=None, fields=FIELDS, **kind):
        step = index if step is None else step
        self.file["time"][index] = 6 * step
        for name in fields:
            self.file[name][index] = np.ma.masked_invalid(field(name, step, **kind))
        self.file.sync()

    def close(self):
        self.file.close()

    def whole_file(self, path, step, format="NETCDF4", fields=FIELDS, **kind):
        self.create(path, format, fields=fields)
        self.record(0, step, fields, **kind)
        self.close()


class Model:
    """Has the methods of `Writer`. Without `locks`, a reader that does lock can open its files."""

    def __init__(self, locks=False):
        self._environment = os.environ | ({} if locks else {"HDF5_USE_FILE_LOCKING": "FALSE"})
        self._process = None

    def _call(self, *call):
        self._process = process = self._process or subprocess.Popen(
            [sys.executable, __file__],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=self._environment,
        )
        process.stdin.write(pickle.dumps(call))
        process.stdin.flush()
        assert process.stdout.read(1), f"the model failed in {call[0]}"

    def __getattr__(self, name):
        return lambda *given, **named: self._call(name, given, named)

    def kill(self):
        """The next call starts it again."""
        if self._process:
            with self._process as process:
                process.kill()
            self._process = None


if __name__ == "__main__":
    writer = Writer()
    while sys.stdin.buffer.peek(1):
        method, given, named = pickle.load(sys.stdin.buffer)
        getattr(writer, method)(*given, **named)
        os.write(1, b".")
