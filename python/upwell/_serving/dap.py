"""Answers the three requests of OPeNDAP (DAP2): NAME.dds, NAME.das and NAME.dods."""

import contextlib
import math
import re
import zlib
from collections.abc import Callable, Generator, Iterable, Iterator
from dataclasses import dataclass, replace
from typing import Any
from urllib.parse import unquote

import numpy as np

from upwell import _attributes, _native
from upwell._blocks import boxes, grown
from upwell._files.gathering import gather
from upwell._files.outgoing import unlimited_dims
from upwell._serving.addresses import OpenAgain, Outdated
from upwell._serving.callers import shared_handle
from upwell._serving.dap_types import (
    MAX_CELLS,
    TYPE_NAMES,
    Variable,
    attribute_lines,
    escaped,
    exported,
    is_netcdf,
    quoted,
    variable_names,
)
from upwell._serving.load import check_load, loaded_bytes
from upwell._serving.public import check_has_coordinates
from upwell._serving.recalling import with_one_listing
from upwell._serving.versions import (
    Shown,
    check_masked_alike,
    check_meaning,
    check_unchanged,
    note_opened,
    note_served,
)
from upwell._serving.views import PLAIN_TEXT, Query, Reply, Steps, read_cells
from upwell.errors import (
    Dropped,
    InvalidArgument,
    LimitExceeded,
    NotFound,
    OutOfRange,
    PermissionDenied,
    ShapeChanged,
)

BLOCK_BYTES = 16 << 20  # A reply of this size is made whole before it is sent.
MAX_REPLY_BYTES = 64 << 30
MAX_COOKIE_BYTES = 4000  # Clients drop a longer one.
_PROJECTION = re.compile(r"([^\[\]&]+)((?:\[[0-9]{1,18}(?::[0-9]{1,18}){0,2}\])*)")


@dataclass(frozen=True)
class _Selected:
    name: str
    variable: Variable
    taken: list[range]

    @property
    def cells(self) -> int:
        return math.prod(map(len, self.taken))


def _tag(text: str) -> str:
    return f"{zlib.crc32(text.encode(errors='backslashreplace')):08x}"


def _axes(variable: Variable) -> list[tuple[str, int]]:
    return [*zip(variable.info.spec.dims, variable.shape, strict=False)]


class _Dataset:
    """A group's own arrays, or one array, with their coordinates from the groups above.

    netCDF's client asks for a whole variable without indices, and lays the cells out in the shape
    that it saw when it opened the dataset. So each .dds sets a cookie with the lengths of the
    dimensions, and that supplies the indices which a .dods leaves out.
    """

    def __init__(self, query: Query, name: str) -> None:
        self.query, self.address = query, query.address
        self.root, self.top = query.listed(gather, name, 1)
        check_meaning(query, self.root)
        self.steps = Steps.of(self.root, self.address)
        arrays = self.root.ordered_arrays()
        variables = {
            spelled: Variable(arrays[last], self.steps.shape(arrays[last]), query.agent)
            for spelled, last in variable_names(arrays).items()
        }
        # netCDF's client hides empty variables, and mistakes one for a variable that follows it.
        self.variables = dict(sorted(variables.items(), key=lambda item: 0 in item[1].shape))
        self._own_tag = _tag(str(replace(self.address, path=name)))
        self._opened: dict[str, int] = {}
        self._needs_lengths = False
        if self.address.path.endswith(".dods"):
            self._needs_lengths = is_netcdf(query.agent)
            self._opened = self._lengths_in(query.cookie)

    def _lengths_in(self, cookie: str) -> dict[str, int]:
        pairs = re.findall(r"-([0-9a-f]{8})([0-9]{1,18})", cookie)
        return {tag: int(length) for tag, length in pairs if cookie.startswith(self._own_tag)}

    def check_was_not_empty(self) -> None:
        """netCDF's client asks for the .dds twice as it opens. It then gives zeros for a variable
        that was empty only the first time."""
        before, now = self._lengths_in(self.query.cookie), self._lengths_in(self.cookie())
        if any(now.get(tag) for tag, length in before.items() if not length):
            raise OpenAgain(f"{self.root.name!r} has just gained its first step, so open it again")

    def cookie(self) -> str:
        """Axes that differ from their namesakes, as unnamed ones may, have entries of their own.
        Those come first, so that a cookie which is cut short gives none of them another's length.
        """
        shared: dict[str, int] = {}
        own = {}
        for name, variable in self.variables.items():
            for axis, (dim, length) in enumerate(_axes(variable)):
                if shared.setdefault(_tag(dim), length) != length:
                    own[_tag(f"{name}/{axis}")] = length
        lengths = own | shared
        text = self._own_tag + "".join(f"-{tag}{length}" for tag, length in lengths.items())
        return f"{text}-"[:MAX_COOKIE_BYTES].rpartition("-")[0]

    def _whole(self, name: str, first_axis: int = 0) -> list[range]:
        """All indices that the client knows of, for the dimensions from `first_axis` on."""
        taken = []
        for axis, (dim, length) in enumerate(_axes(self.variables[name])[first_axis:], first_axis):
            opened = self._opened.get(_tag(f"{name}/{axis}"), self._opened.get(_tag(dim)))
            if self._needs_lengths and opened is None:
                raise InvalidArgument(
                    f"no cookie says how long {dim!r} was when you opened {self.root.name!r}; open "
                    "it again, let cookies pass, or ask for part of the variable"
                )
            taken.append(range(length if opened is None else opened))
        return taken

    def select(self, constraint: str) -> list[_Selected]:
        """In the dataset's order. Without a constraint, that is all that can be served."""
        if not (text := unquote(constraint).strip()):
            return [
                _Selected(name, variable, self._whole(name))
                for name, variable in self.variables.items()
                if not variable.refusal
            ]
        chosen: dict[str, _Selected] = {}
        for one in map(self._project, text.split(",")):
            if chosen.setdefault(one.name, one).taken != one.taken:
                raise InvalidArgument(f"the constraint selects {one.name!r} in two ways")
        return [chosen[name] for name in self.variables if name in chosen]

    def _project(self, text: str) -> _Selected:
        if (match := _PROJECTION.fullmatch(text.strip())) is None:
            raise InvalidArgument(f"expected a constraint like sst[0:9][0:2:99], but got {text!r}")
        name = match[1] if match[1] in self.variables else escaped(unquote(match[1]))
        if (variable := self.variables.get(name)) is None:
            raise InvalidArgument(
                f"{self.root.name!r} has no variable {name!r}; its .dds lists them"
            )
        if variable.refusal:
            raise InvalidArgument(f"{name!r} cannot be served: {variable.refusal}; read it as Zarr")
        taken, shape = [], variable.shape
        cuts = [[*map(int, cut.split(":"))] for cut in re.findall(r"[0-9:]+", match[2])]
        for axis, cut in enumerate(cuts):
            first, last, stride = cut[0], cut[-1], cut[1] if len(cut) == 3 else 1
            if axis >= len(shape) or not (stride and first <= last < shape[axis]):
                raise OutOfRange(f"{text} is not within the shape {shape}")
            taken.append(range(first, last + 1, stride))
        return _Selected(name, variable, taken + self._whole(name, len(cuts)))

    def structure(self, selection: list[_Selected]) -> bytes:
        lines = []
        for one in selection:
            variable = one.variable
            kind = "String" if variable.is_text else TYPE_NAMES[variable.wire.str[1:]]
            lengths = zip(variable.stored_dims, map(len, one.taken), strict=False)
            dims = "".join(f"[{escaped(dim)} = {length}]" for dim, length in lengths)
            lines.append(f"    {kind} {one.name}{dims};\n")
        title = escaped(self.root.name.rpartition("/")[2])
        return f"Dataset {{\n{''.join(lines)}}} {title};\n".encode()

    def _unlimited(self) -> Iterator[str]:
        """netCDF's client hides a variable that has the unlimited dimension anywhere but first."""
        later = {dim for variable in self.variables.values() for dim in variable.stored_dims[1:]}
        return (dim for dim in unlimited_dims(self.root) if dim not in later)

    def attributes(self) -> bytes:
        stored = self.root.attributes
        own = exported(_attributes.decode(stored), stored)
        left_out = [f"{name}: {v.refusal}" for name, v in self.variables.items() if v.refusal]
        left_out += [f"{name}: a group, which has its own address" for name in self.root.groups]
        if left_out:
            own["upwell_not_served"] = "; ".join(left_out)
        tables = [(name, v.attributes()) for name, v in self.variables.items() if not v.refusal]
        tables.append(("NC_GLOBAL", attribute_lines(own)))
        if dim := next(self._unlimited(), None):
            tables.append(("DODS_EXTRA", attribute_lines({"Unlimited_Dimension": escaped(dim)})))
        return b"Attributes {\n%b}\n" % b"".join(
            b"    %b {\n%b    }\n" % (name.encode(), b"".join(lines)) for name, lines in tables
        )

    def _stored(self, variable: Variable, taken: list[range]) -> list[range]:
        return self.steps.stored(variable.info, variable.whole(taken))

    def check_needs_no_token(self) -> None:
        """For a client that sends its token only once it is refused."""
        check_has_coordinates(self.query.session, self.root)
        is_bare = any(run.length and not run.steps for run in self.steps.runs.values())
        if is_bare and not self.address.published:
            raise PermissionDenied(f"{self.root.name!r} has published nothing for the public")

    def _check_public(self, selection: list[_Selected], size_bytes: int) -> None:
        if size_bytes > BLOCK_BYTES:
            raise LimitExceeded(
                f"without a token, one reply may have {BLOCK_BYTES >> 20} MiB; ask for less"
            )
        reads = ((one.variable.info, self._stored(one.variable, one.taken)) for one in selection)
        check_load(
            loaded_bytes(
                info.spec.shape, info.spec.chunks, np.dtype(info.spec.dtype).itemsize, taken
            )
            for info, taken in reads
        )

    def check(self, selection: list[_Selected]) -> int:
        """Gives the reply's size, or a little more."""
        size = sum(one.cells * one.variable.cell_bytes for one in selection)
        if size > MAX_REPLY_BYTES or any(one.cells > MAX_CELLS for one in selection):
            raise LimitExceeded(
                f"one reply may have {MAX_REPLY_BYTES >> 30} GiB, and {MAX_CELLS} cells of a "
                f"variable; ask for less of {self.root.name!r}"
            )
        if self.address.is_public:
            self._check_public(selection, size)
        try:
            for one in selection:
                self.steps.check(one.variable.info, self._stored(one.variable, one.taken))
        except (Dropped, OutOfRange) as error:
            if self.address.first in (None, self.steps.first_kept):
                raise
            moved = replace(self.address, path=self.root.name, first=self.steps.first_kept)
            raise Outdated(f"{error}, and a window's address does not move", moved) from None
        return size

    def shown(self, variable: Variable) -> Shown:
        return Shown(self.address, variable.info, self.steps)

    def note_served(self, selection: list[_Selected]) -> bool:
        self.check_unchanged(one.variable for one in selection)
        asked = [
            (variable.info, self.shown(variable).asked(self._stored(variable, taken)))
            for variable, taken in ((one.variable, one.taken) for one in selection)
        ]
        return note_served(self.query, asked)

    def check_unchanged(self, variables: Iterable[Variable]) -> None:
        """They may be from an earlier listing."""
        listed = {info.id: info for info in self.root.arrays.values()}
        for variable in variables:
            if (info := listed.get(variable.info.id)) is None:
                raise Dropped(f"{variable.info.spec.name!r} has been deleted or renamed")
            check_unchanged(self.query, self.root, info)

    def data(
        self,
        selection: list[_Selected],
        open_array: Callable[[int], _native.Array],
        live: "_Dataset",
    ) -> Iterator[Any]:
        """`live` is of the present, and no older than itself."""
        yield self.structure(selection) + b"Data:\n"
        for one in selection:
            variable, shape = one.variable, [*map(len, one.taken)]
            if shape:
                yield one.cells.to_bytes(4) * (1 if variable.is_text else 2)
            array = open_array(variable.info.id)
            for box in boxes(
                shape, grown([1] * len(shape), shape, variable.cell_bytes, BLOCK_BYTES)
            ):
                part = [taken[span] for taken, span in zip(one.taken, box, strict=True)]
                stored = self._stored(variable, part)
                cells = read_cells(self.query, array, variable.info, stored)
                check_masked_alike(live.query, live.root, variable.info, stored, cells)
                yield variable.encode(cells)


def _in_snapshot(
    query: Query, name: str, live: _Dataset, chosen: list[_Selected]
) -> Generator[Any, None, None]:
    top = live.root.arrays[name.rpartition("/")[2]].id if live.root.lone else 0
    session = query.session.frozen(top, "" if top else live.top, None)
    try:
        # The name or the cells may have changed just before the snapshot.
        (live := _Dataset(query, name)).check_unchanged(one.variable for one in chosen)
        dataset = _Dataset(replace(query, session=session), name)
        frozen = {variable.info.id: variable for variable in dataset.variables.values()}
        # Not the steps that have come since, which the log has not been told of.
        selection = [replace(one, variable=frozen[one.variable.info.id]) for one in chosen]
        dataset.check(selection)
        yield from dataset.data(selection, session.open_array, live)
    finally:
        with contextlib.suppress(Exception):  # It then ends for want of renewal.
            session.leave()


def _data(query: Query, name: str) -> tuple[Reply, str | None]:
    """Also gives the array that it has read, if it took no snapshot."""
    dataset = _Dataset(query, name)
    selection = dataset.select(query.constraint)
    is_small = dataset.check(selection) <= BLOCK_BYTES
    is_new = dataset.note_served(selection)
    if is_small and len(selection) == 1 and not (is_new or query.address.published):
        # Clients mostly ask for this. One read is atomic without a snapshot's two commits.
        with contextlib.suppress(ShapeChanged):
            parts = [
                *dataset.data(
                    selection, lambda id_: shared_handle(query.session, id_)._native, dataset
                )
            ]
            if query.recalled is None:  # Its labels or cells may have changed since the listing.
                _Dataset(query, name).check_unchanged([selection[0].variable])
            return Reply("application/octet-stream", parts), selection[0].variable.info.spec.name
    query.check_may_commit()
    rest, start, size = _in_snapshot(query, name, dataset, selection), [], 0
    for part in rest:
        start.append(part)
        if (size := size + len(part)) > BLOCK_BYTES and not is_small:
            return Reply("application/octet-stream", start, rest), None
    return Reply("application/octet-stream", start), None


def answer(query: Query) -> Reply:
    name, _, request = query.address.path.rpartition(".")
    if not name or request not in ("dds", "das", "dods"):
        raise NotFound("give /dap/NAME to an OPeNDAP client, or add .dds, .das or .dods to it")
    if request == "dods":
        return with_one_listing(query, lambda query: _data(query, name))
    dataset = _Dataset(query, name)
    if query.address.withholds and is_netcdf(query.agent):
        dataset.check_needs_no_token()
    dataset.check_unchanged(dataset.variables.values())
    note_opened(query, map(dataset.shown, dataset.variables.values()))
    if request == "das":
        return Reply(PLAIN_TEXT, [dataset.attributes()])
    if is_netcdf(query.agent):
        dataset.check_was_not_empty()
    text = dataset.structure(dataset.select(query.constraint))
    return Reply(PLAIN_TEXT, [text], cookie=dataset.cookie())


def error_body(status: int, message: str) -> bytes:
    return b"Error {\n    code = %d;\n    message = %b;\n};\n" % (status, quoted(message))
