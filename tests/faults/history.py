"""What clients sent and got back: one file of JSON lines for each client.

A line is written before an operation that changes something, so a killed client leaves it on
record. Times are one machine's monotonic clock, so all clients run on that machine.
"""

import contextlib
import itertools
import json
import math
import time
from dataclasses import dataclass, field

import upwell

OK, UNKNOWN = "ok", "OutcomeUnknown"
IDS_OF_A_CLIENT = 10**7
RUNNING = {}  # This process's operations, by id.


@dataclass(slots=True)
class Op:
    id: int
    kind: str
    start: int
    end: float = math.inf
    outcome: str = UNKNOWN  # OK, or the name of an error.
    facts: dict = field(default_factory=dict)

    @property
    def client(self):
        return self.id // IDS_OF_A_CLIENT

    @property
    def refused(self):
        return self.outcome not in (OK, UNKNOWN)


class Recorder:
    def __init__(self, directory, scene, client):
        self.path = directory / f"{scene}.{client}.jsonl"
        self.file = self.path.open("xb", buffering=0)
        self.ids = itertools.count(client * IDS_OF_A_CLIENT + 1)

    def save(self, op):
        row = [op.id, op.kind, op.start, op.end, op.outcome, op.facts]
        self.file.write(json.dumps(row, separators=(",", ":")).encode() + b"\n")

    def begin(self, kind, **facts):
        """For a change whose caller works out its end and outcome, and then saves it again."""
        self.save(op := Op(next(self.ids), kind, time.monotonic_ns(), facts=facts))
        return op

    @contextlib.contextmanager
    def observe(self, kind, **facts):
        """Records the block as one operation. An `upwell.Error` becomes its outcome."""
        op = Op(next(self.ids), kind, time.monotonic_ns(), facts=facts)
        RUNNING[op.id] = op
        try:
            yield op
            op.outcome = OK
        except upwell.Error as error:
            op.outcome, op.facts["error"] = type(error).__name__, str(error)
        finally:
            del RUNNING[op.id]
        op.end = min(op.end, time.monotonic_ns())
        self.save(op)

    @contextlib.contextmanager
    def change(self, kind, **facts):
        with self.observe(kind, **facts) as op:
            self.save(op)
            yield op


class Backdated(Recorder):
    """Reads of a restored backup count as reads of a snapshot taken while it was made."""

    def __init__(self, directory, scene, client, start, end):
        super().__init__(directory, scene, client)
        self.moment = Op(next(self.ids), "snapshot", start, end, OK)
        super().save(self.moment)

    def save(self, op):
        op.start, op.end, op.facts["at"] = self.moment.start, self.moment.end, self.moment.id
        super().save(op)


def read_history(directory, scene):
    ops = {}
    for path in directory.glob(f"{scene}.*.jsonl"):
        for line in path.read_bytes().split(b"\n")[:-1]:  # A kill may cut the last line short.
            op = Op(*json.loads(line))
            ops[op.id] = op
    return list(ops.values())
