"""The arrays under test, and how their cells are turned into short records.

A cell holds its write's id above its own position, so a stale, misplaced or invented cell shows.
Boxes are made of atoms, whose edges ignore those of chunks. A set of atoms is a bit mask.
"""

import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np
import numpy.ma  # `np.unique` would import it late, which fails if two threads do so at once.
import sources

import upwell

POSITION_BITS = 22
FILL, GARBAGE = 0, -1  # In place of a write's id.
ORIGINAL = 1  # The same, in an attached file.


def encode(write, positions):
    return positions + (write << POSITION_BITS)


def decode(cells, positions):
    """The id of the write that each cell came from."""
    cells = cells.view(np.int64)
    in_place = (cells & ((1 << POSITION_BITS) - 1)) == positions
    return np.where(in_place | (cells == 0), cells >> POSITION_BITS, GARBAGE)


def by_write(bits, ids):
    return [(int(write), bits[ids == write].sum()) for write in np.unique(ids)]


@dataclass(frozen=True)
class Box:
    array: int
    time: slice
    rows: slice  # Counted in atoms, as are the columns.
    columns: slice
    parity: slice  # The even cells of each row, the odd ones, or both.


BOTH, EVEN, ODD = slice(0, 2), slice(0, 1), slice(1, 2)


@dataclass(frozen=True)
class Scene:
    """A group of like arrays, which is checked as one object."""

    name: str
    codecs: tuple  # One for each array. None is the default, which packs.
    atoms: tuple  # Steps, rows and columns.
    atom: tuple  # Cells in a row of atoms, and in a column: an even number.
    chunk: tuple
    dtype: str = "int64"  # Floats hold the same bits, and OPeNDAP can carry them.
    partition: tuple = sources.DIMS[1:]

    @cached_property
    def shape(self):
        return self.atoms[0], self.atoms[1] * self.atom[0], self.atoms[2] * self.atom[1]

    @cached_property
    def positions(self):
        shape = len(self.codecs), *self.shape
        return np.arange(math.prod(shape)).reshape(shape)

    @cached_property
    def bits(self):
        shape = len(self.codecs), *self.atoms, 2
        return np.array([1 << n for n in range(math.prod(shape))], object).reshape(shape)

    def create(self, cluster, _):
        group = cluster.create_group(self.name)
        for number, codec in enumerate(self.codecs):
            create_array(group, number, self.shape, self.chunk, codec, self.dtype, self.partition)

    def open(self, group):
        return [group[f"a{number}"] for number in range(len(self.codecs))]

    def whole(self, array, time=None):
        everything = [slice(0, count) for count in self.atoms]
        return Box(array, time or everything[0], *everything[1:], BOTH)

    def draw(self, rng, array=None):
        """A third of the boxes cover whole steps, and a quarter are strided."""

        def span(count, most):
            length = rng.randint(1, min(count, most))
            start = rng.randint(0, count - length)
            return slice(start, start + length)

        array = rng.randrange(len(self.codecs)) if array is None else array
        rows, columns = (span(count, count) for count in self.atoms[1:])
        if rng.random() < 1 / 3:
            rows, columns = (slice(0, count) for count in self.atoms[1:])
        parity = rng.choices([BOTH, EVEN, ODD], [6, 1, 1])[0]
        return Box(array, span(self.atoms[0], 2), rows, columns, parity)

    def index(self, box):
        height, width = self.atom
        first, step = box.columns.start * width + box.parity.start, 1 if box.parity == BOTH else 2
        rows = slice(box.rows.start * height, box.rows.stop * height)
        return box.time, rows, slice(first, box.columns.stop * width, step)

    def bits_of(self, box):
        return self.bits[box.array, box.time, box.rows, box.columns, box.parity]

    def mask(self, box):
        return self.bits_of(box).sum()

    def cells(self, box, write):
        return encode(write, self.positions[box.array][self.index(box)]).view(self.dtype)

    decode = staticmethod(decode)

    def seen(self, box, cells):
        """Pairs of a write and the atoms that hold it. An atom with a mixture holds GARBAGE."""
        bits = self.bits_of(box)
        steps, rows, columns, parities = bits.shape
        ids = self.decode(cells, self.positions[box.array][self.index(box)])
        ids = ids.reshape(steps, rows, self.atom[0], columns, self.atom[1] // 2, parities)
        low, high = ids.min(axis=2).min(axis=3), ids.max(axis=2).max(axis=3)
        return by_write(bits, np.where(low == high, low, GARBAGE))


@dataclass(frozen=True)
class Overlay(Scene):
    """It is attached, so the source's cells stand where fill would, and fill is wrong."""

    def create(self, cluster, site):
        cells, half = encode(ORIGINAL, self.positions[0]), self.atoms[0] // 2
        for first, name in (0, "early.nc"), (half, "late.zarr"):
            path = sources.put(
                f"{site.sources}/lasting", name, cells[first : first + half], self.chunk, first
            )
            upwell.attach_files(path, cluster, self.name, append=True, workers=1)

    @staticmethod
    def decode(cells, positions):
        ids = decode(cells, positions)
        return np.select([ids == ORIGINAL, ids == FILL], [FILL, GARBAGE], ids)


@dataclass(frozen=True)
class Coast(Scene):
    """A third of its cells are land, which holds NaN. The coast moves with some of the writes, so
    a mask that is kept from an earlier one shows. Every atom has some sea."""

    dtype: str = "float64"

    def create(self, cluster, _):
        group = cluster.create_group(self.name)
        layout = {"dims": sources.DIMS, "chunks": self.chunk, "partition": self.partition}
        for number, codec in enumerate(self.codecs):
            group.create_array(
                f"a{number}", self.shape, self.dtype, codec=codec, fill_value=np.nan, **layout
            )

    def is_land(self, write, positions):
        return (positions % self.shape[2] + write // 4 % 3 * 7) % 60 < 20

    def cells(self, box, write):
        land = self.is_land(write, self.positions[box.array][self.index(box)])
        return np.where(land, np.nan, super().cells(box, write))

    def decode(self, cells, positions):
        """Land counts for the write of the sea in its row of the atom."""
        parities = 2 // (positions[0, 0, 1] - positions[0, 0, 0])
        rows = *cells.shape[:2], -1, self.atom[1] // 2, parities
        land = np.isnan(cells).reshape(rows)
        ids = np.where(
            land, FILL, np.where(cells == 0, GARBAGE, decode(cells, positions)).reshape(rows)
        )
        write = ids.max(axis=3, keepdims=True)
        due = self.is_land(write, positions.reshape(rows)) | (write == FILL)
        return np.where(land == due, np.where(land, write, ids), GARBAGE).reshape(cells.shape)


@dataclass(frozen=True)
class Rounded(Scene):
    """It keeps 40 bits. Writers add noise to the last 12, which must all be rounded away."""

    def create(self, cluster, _):
        layout = {"dims": sources.DIMS, "chunks": self.chunk, "fill_value": 0}
        group = cluster.create_group(self.name)
        group.create_array("a0", self.shape, self.dtype, keep_bits=40, **layout)

    def cells(self, box, write):
        places = self.positions[0][self.index(box)]
        noise = places * 37 % 4001 - 2000
        return (encode(write, places % 1024 << 12) + (1 << 61) + noise).view(self.dtype)

    @staticmethod
    def decode(cells, positions):
        bits = cells.view(np.int64)
        return decode(np.where(bits == 0, 0, bits - (1 << 61)), positions % 1024 << 12)


@dataclass(frozen=True)
class Scales(Scene):
    """Cells, and weights that pick one of them. Which one depends on the write."""

    def cells(self, box, write):
        places = self.positions[0]
        return places == write % places.size if box.array else write * places.size + places

    def weighed(self, total):
        write, place = divmod(int(total), self.positions[0].size)
        return [(write if place == write % self.positions[0].size else GARBAGE, 1)]


@dataclass(frozen=True)
class Series:
    """A group of arrays that grow by whole steps."""

    name: str
    codecs: tuple
    dtype: str = "int64"
    kept: int = 200  # The dropper leaves this many steps.
    length: int = 0  # At first.
    chunk: tuple = 2, 32, 32
    step = 48, 48
    positions = np.arange(math.prod(step)).reshape(step)

    def create(self, cluster, _):
        group = cluster.create_group(self.name)
        for number, codec in enumerate(self.codecs):
            create_array(group, number, (self.length, *self.step), self.chunk, codec, self.dtype)

    open = Scene.open

    def seen(self, cells):
        """The write that each step holds."""
        ids = decode(cells, self.positions)
        low, high = ids.min(axis=(1, 2)), ids.max(axis=(1, 2))
        return np.where(low == high, low, GARBAGE).tolist()


@dataclass(frozen=True)
class Followed(Series):
    """Its steps are those of an attached Zarr store."""

    def path(self, site):
        return f"{site.sources}/{self.name}.zarr"

    def create(self, cluster, site):
        cells = encode(ORIGINAL, self.positions[None])
        path = sources.put(site.sources, f"{self.name}.zarr", cells, (2, 32, 32))
        upwell.attach_files(path, cluster, self.name, workers=1)


@dataclass(frozen=True)
class Nursery:
    """A group whose arrays come and go, as in lives.py."""

    name: str

    def create(self, cluster, _):
        cluster.create_group(self.name)

    def open(self, _):
        return []


def create_array(group, number, shape, chunks, codec, dtype, partition=sources.DIMS[1:]):
    layout = {"dims": sources.DIMS, "chunks": chunks, "partition": partition}
    group.create_array(f"a{number}", shape, dtype, codec=codec, fill_value=0, **layout)


SCENES = {
    scene.name: scene
    for scene in [
        Scene("wide", (None,), atoms=(1, 4, 5), atom=(30, 38), chunk=(1, 24, 24)),  # 40 chunks.
        Scene("single", ("none",), atoms=(1, 3, 3), atom=(8, 8), chunk=(1, 24, 24)),
        Scene("trio", ("zstd", "lz4", "none"), atoms=(1, 2, 3), atom=(21, 22), chunk=(1, 32, 32)),
        Scene("deep", ("lz4",), atoms=(48, 2, 2), atom=(90, 126), chunk=(1, 128, 128)),
        Scene("large", (None,), atoms=(1, 2, 3), atom=(650, 500), chunk=(1, 180, 180)),  # 15 MB.
        Scene("hot", (None,), atoms=(1, 2, 2), atom=(24, 48), chunk=(1, 48, 48)),  # 2 chunks.
        Scene("resting", ("zstd", "lz4"), atoms=(2, 4, 6), atom=(16, 16), chunk=(1, 32, 32)),
        Scene("still", ("none",), atoms=(1, 3, 4), atom=(8, 8), chunk=(1, 8, 8)),
        Scene("bulky", ("lz4",), atoms=(3, 2, 2), atom=(130, 190), chunk=(1, 256, 200)),
        Scene("calm", ("lz4",), atoms=(20, 1, 3), atom=(16, 16), chunk=(1, 16, 16)),
        Scene("guarded", ("none",), atoms=(3, 1, 8), atom=(8, 8), chunk=(1, 8, 8)),
        Scene("laid", (None,), atoms=(40, 2, 2), atom=(20, 20), chunk=(1, 32, 32)),
        Scene("swept", ("lz4",), atoms=(150, 1, 2), atom=(16, 16), chunk=(1, 16, 16)),
        Scene("ranked", (None,), atoms=(2, 12, 3), atom=(20, 40), chunk=(1, 48, 64)),
        Scene("asleep", ("none",), atoms=(1, 4, 4), atom=(8, 8), chunk=(1, 8, 8)),
        Scene("mobbed", ("none",), (1, 1, 2), (128, 128), (1, 128, 128), partition=("time",)),
        Coast("coast", (None, "lz4"), atoms=(30, 2, 2), atom=(96, 120), chunk=(1, 128, 128)),
        Coast("shore", (None,), atoms=(2, 2, 3), atom=(130, 120), chunk=(1, 128, 128)),
        Coast("fortran", ("lz4",), atoms=(20, 2, 2), atom=(48, 120), chunk=(1, 64, 128)),
        Rounded("rounded", (None,), (2, 2, 2), atom=(40, 60), chunk=(1, 64, 64), dtype="f8"),
        Nursery("restarted"),
        Nursery("lives"),
        Series("appended", ("zstd", "none")),
        Series("published", ("lz4",)),
        Series("edge", ("lz4",), chunk=(1, 12, 16)),
        Series("filled", ("lz4",), length=10**6, chunk=(1, 12, 16)),
        Overlay("overlaid", ("source",), atoms=(36, 2, 3), atom=(24, 24), chunk=(1, 32, 32)),
        Nursery("attached"),
        Followed("followed", ("source",), kept=10),
        Scene("served", ("lz4",) * 3, (2, 4, 4), atom=(12, 12), chunk=(1, 24, 24), dtype="f8"),
        Series("tailed", ("zstd",), dtype="f8", kept=30),
        Nursery("renamed"),
        Scales("weighed", ("none",) * 2, (1, 1, 1), atom=(8, 8), chunk=(1, 4, 4), dtype="f8"),
    ]
}
