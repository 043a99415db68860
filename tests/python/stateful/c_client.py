"""The C library, through ctypes. Fortran's calls, `append` too, pass straight on to it."""

import ctypes
from ctypes import byref, c_double, c_int, c_int64, c_size_t, c_void_p
from pathlib import Path

import upwell


class Refused(Exception):
    """By the C library, or by a command."""


class _Box(ctypes.Structure):
    _fields_ = (("rank", c_int), *((name, c_int64 * 8) for name in ("start", "count", "stride")))


def _argument(value):
    if isinstance(value, str):
        return value.encode()
    return {int: c_int64, float: c_double}.get(type(value), lambda same: same)(value)


class CClient:
    def __init__(self, address):
        package = Path(upwell.__file__).parent
        places = (package / "lib", package.parents[1] / "build")  # Of a wheel, and of a checkout.
        self._library = ctypes.CDLL(
            next(p for d in places for p in sorted(d.glob("libupwell.so*")))
        )
        self._library.upwell_error.restype = ctypes.c_char_p
        self.cluster = self._make("connect", address, 0.0)

    def call(self, name, *arguments):
        if getattr(self._library, f"upwell_{name}")(*map(_argument, arguments)):
            raise Refused(self._library.upwell_error().decode())

    def _make(self, name, *arguments):
        handle = c_void_p()
        self.call(name, *arguments, byref(handle))
        return handle

    def open_group(self, path, cleanup):
        group = self._make("group_open", self.cluster, path)
        cleanup.callback(self._library.upwell_group_close, group)
        return group

    def open_array(self, path, cleanup):
        array = self._make("open", self.cluster, path)
        cleanup.callback(self._library.upwell_close, array)
        return array

    def append(self, group, step, time, rows):
        """`rows` are pairs of an array and its cells for the step."""
        change = self._make("transaction_begin", self.cluster)
        try:
            for array, row in rows:
                box = _Box(2, (step, 0), (1, row.size))
                cells = row.tobytes()
                size = c_size_t(len(cells))
                self.call("transaction_write", change, array, byref(box), "float64", cells, size)
            self.call("transaction_append", change, group, step, float(time))
            self.call("transaction_commit", change)
        finally:
            self._library.upwell_transaction_close(change)

    def close(self):
        self._library.upwell_disconnect(self.cluster)
