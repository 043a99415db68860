"""Roles that read through `upwell serve`, with plain HTTP, and the checks of its addresses."""

import functools
import itertools
import math
import urllib.error
import urllib.request

import numpy as np
from history import OK
from roles import Client, persist
from scenes import BOTH, Box
from step_check import Peak

import upwell

ERRORS = {
    401: upwell.PermissionDenied,
    403: upwell.PermissionDenied,
    404: upwell.NotFound,
    410: upwell.Dropped,
    500: upwell.DataLoss,
    503: upwell.Unavailable,
}
MAX_ADDRESSES = 10  # That one read tries.
MAX_OUTRUN = 20  # Reads in a scene, unless one is answered.
NO_PROXY = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch(url, token):
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    try:
        with NO_PROXY.open(request) as reply:
            return reply.read()
    except urllib.error.HTTPError as error:
        raise ERRORS.get(error.code, upwell.Error)(error.read().decode()) from None


class Outrun(upwell.Error):
    """Writes ended every address that a read tried."""


class Browser(Client):
    @functools.cached_property
    def prefixes(self):
        """Of the address that last answered, by its path."""
        return {}

    def at_address(self, op, path, read, token=None):
        """Calls `read` with the prefix of the address that it has, and takes the present one only
        once that has ended. A refusal is an error where the address is still the present one."""

        def prefix():
            address = fetch(f"{self.site.server}/current{path}", token or self.site.token)
            return address.decode().strip().removesuffix(path)

        if path not in self.prefixes:
            self.prefixes[path] = prefix()
        for _ in range(MAX_ADDRESSES):
            op.facts["address"] = tried = self.prefixes[path]
            try:
                return read(tried)
            except upwell.Dropped:
                self.prefixes[path] = prefix()
                if self.prefixes[path] == tried:
                    raise
        raise Outrun(path)

    def dap(self, group, indices, prefix=""):
        """One request for some of a group's arrays, by their numbers. All must be of float64."""
        spans = {n: [range(i.start, i.stop, i.step or 1) for i in at] for n, at in indices.items()}
        constraint = ",".join(
            f"a{number}" + "".join(f"[{span[0]}:{span.step}:{span[-1]}]" for span in spans[number])
            for number in spans
        )
        reply = fetch(f"{self.site.server}{prefix}/dap/{group}.dods?{constraint}", self.site.token)
        words, found = np.frombuffer(reply.partition(b"Data:\n")[2], ">f8"), []
        for own in spans.values():
            shape = [*map(len, own)]
            cells, words = np.split(words[1:], [math.prod(shape)])  # After two counts of 4 bytes.
            found.append(cells.astype("f8").reshape(shape))
        assert not words.size
        return found

    def chunk(self, name, position, shape, token=None, prefix=""):
        key = self.rng.choice(["c/{}/{}/{}", "{}.{}.{}"]).format(*position)
        reply = fetch(f"{self.site.server}{prefix}/zarr/{name}/{key}", token or self.site.token)
        return np.frombuffer(reply, "i8").reshape(shape)

    def read_chunk(self, token=None, **facts):
        """Of a scene whose chunks are made of whole atoms."""
        scene = self.scene
        lengths = 1, scene.chunk[1] // scene.atom[0], scene.chunk[2] // scene.atom[1]
        at = [self.rng.randrange(n // each) for n, each in zip(scene.atoms, lengths, strict=True)]
        box = Box(0, *(slice(i * n, i * n + n) for i, n in zip(at, lengths, strict=True)), BOTH)
        with self.record.observe("read", by="zarr", **facts) as op:
            name = f"{scene.name}/a0"
            read = functools.partial(self.chunk, name, at, scene.chunk, token)
            self.note(op, box, self.at_address(op, f"/zarr/{name}", read, token))

    def zarr_reader(self):
        while True:
            self.read_chunk()
            yield

    def dap_reader(self):
        """All the variables of one request count as one read."""
        scene = self.scene
        while True:
            count = self.rng.randint(1, len(self.arrays))
            boxes = [scene.draw(self.rng, array) for array in range(count)]
            with self.record.observe("read", by="dap") as op:
                indices = {box.array: scene.index(box) for box in boxes}
                read = functools.partial(self.dap, scene.name, indices)
                found = self.at_address(op, f"/dap/{scene.name}", read)
                op.facts["seen"] = [*itertools.chain(*map(scene.seen, boxes, found))]
            yield

    def served_steps(self, first, stop, how):
        name, (height, width) = self.scene.name, self.scene.step
        prefix = "/published" if how.startswith("published") else ""
        if how.endswith("dap"):
            index = slice(first, stop), slice(0, height), slice(0, width)
            return self.dap(name, {0: index}, prefix)[0]
        shape, corners = (stop - first, 32, 32), itertools.product(range(2), repeat=2)
        at = [(first // shape[0], *corner) for corner in corners]
        tiles = [self.chunk(f"{name}/a0", position, shape, prefix=prefix) for position in at]
        return np.block([tiles[:2], tiles[2:]])[:, :height, :width]

    def served_historian(self):
        """Reads the newest steps, and those at the edge of what was dropped."""
        while True:
            if (count := self.ask_length(0) or 0) > 2:
                how = self.rng.choice(["dap", "zarr", "published dap", "published zarr"])
                edge = max(0, count - self.scene.kept + self.rng.randint(-20, 10))
                first = self.rng.choice([count - 2, min(edge, count - 2)])
                first, steps = (first // 2 * 2, 2) if how == "zarr" else (first + 1, 1)
                with self.record.observe("steps", first=first, stop=first + steps, by=how) as op:
                    op.facts["seen"] = self.scene.seen(self.served_steps(first, first + steps, how))
            yield

    def usurper(self):
        """Gives one name to array after array. Each holds its number, which is also its length."""
        for number in itertools.count(1):
            with self.record.change("usurp", number=number):
                persist(self.usurp, number)
            yield

    def usurp(self, number):
        if "a0" not in self.group or self.group["a0"].shape[0] < number:
            if "next" not in self.group:
                self.group.create_array("next", (number, 8, 8), "f8", chunks=(1, 8, 8))
            self.group["next"][0] = number
            if "a0" in self.group:
                self.group.rename("a0", f"old{number}")
            self.group.rename("next", "a0")
        if f"old{number - 3}" in self.group:
            self.group.delete(f"old{number - 3}")

    def name_reader(self):
        name = f"{self.scene.name}/a0"
        while True:
            with self.record.observe("holder") as op:
                address = fetch(f"{self.site.server}/current/dap/{name}", self.site.token)
                op.facts["at"] = at = address.decode().partition("/dap/")[0]
                if self.rng.random() < 0.5:
                    cells = self.chunk(name, (0, 0, 0), (64,), prefix=at).view("f8")
                else:
                    (cells,) = self.dap(name, {0: [slice(0, 1)] * 3}, at)
                op.facts["numbers"] = np.unique(cells).tolist()
            yield


def check_addresses(ops):
    """Yields a sentence for each read that got another write in a cell than its address had given,
    and one if no address lasted for a read."""
    reads, given = [op for op in ops if "address" in op.facts], {}
    for op in reads:
        if op.outcome == OK:
            atoms = given.setdefault(op.facts["address"], {})
            for write, mask in op.facts["seen"]:
                if others := [other for other in atoms if other != write and atoms[other] & mask]:
                    yield f"one address gave the writes {others} and {write} in a cell: {op}"
                atoms[write] = atoms.get(write, 0) | mask
    if not given and sum(op.outcome == Outrun.__name__ for op in reads) > MAX_OUTRUN:
        yield "every address ended before it had answered"


def check_holders(ops):
    """Yields a sentence for each violation. The name is free only while it changes hands."""
    changes = [op for op in ops if op.kind == "usurp"]
    known = Peak((op.end, op.facts["number"]) for op in changes if op.outcome == OK)
    possible = Peak((op.start, op.facts["number"]) for op in changes)
    shown = {}
    for op in ops:
        least, most = known.before(op.start), possible.before(op.end)
        if op.kind == "holder" and op.outcome == OK:
            if len(op.facts["numbers"]) > 1 or not max(least, 1) <= op.facts["numbers"][0] <= most:
                yield f"arrays {least} to {most} had the name during {op}"
            elif (
                "at" in op.facts
                and shown.setdefault(op.facts["at"], op.facts["numbers"]) != op.facts["numbers"]
            ):
                yield f"its address had shown array {shown[op.facts['at']]} before {op}"
        elif op.kind == "holder" and op.outcome in ("NotFound", "Dropped") and 0 < least == most:
            yield f"array {least} had the name throughout {op}"
