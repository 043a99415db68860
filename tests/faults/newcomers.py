"""Roles for a job's first reads, for results that are kept, and for a Fortran program."""

import os
import subprocess
from collections import deque
from dataclasses import replace

import numpy as np
from history import IDS_OF_A_CLIENT
from roles import Client, persist

import upwell

FORTRAN_CLIENT = "FORTRAN_CLIENT"  # The variable that names the built fortran_client.f90.
ERRORS = {"5": upwell.Unavailable, "6": upwell.OutcomeUnknown, "7": upwell.DataLoss}


class Newcomer(Client):
    def newcomer(self):
        """Reads once through a new handle, and has the step that it reads next overwritten."""
        scene, name = self.scene, self.arrays[0].name
        number = next(self.record.ids) // IDS_OF_A_CLIENT % 100
        other = persist(persist(self.connect_apart, number).open, name)
        while True:
            step = self.rng.randrange(1, scene.atoms[0] - 3)
            first = replace(scene.draw(self.rng, 0), time=slice(step, step + 1))
            step += self.rng.choice([1, 1, 1, 2, 3, -1])
            second = replace(first, time=slice(step, step + 1))
            self.read(first, arrays := [persist(self.cluster.open, name)])
            yield
            if self.rng.random() < 0.3:
                with self.record.change("write", mask=scene.mask(second)) as op:
                    other[scene.index(second)] = scene.cells(second, op.id)
            self.read(second, arrays)

    def hoarder(self):
        """Judges each result only after many later reads, whose buffers must be others."""
        kept = deque()
        while True:
            shape = self.scene.draw(self.rng)
            for step in range(self.scene.atoms[0]):
                box, cells = replace(shape, time=slice(step, step + 1)), None
                with self.record.observe("probe") as op:
                    cells = self.arrays[box.array][self.scene.index(box)][...]  # Only a view.
                if cells is not None:
                    kept.insert(self.rng.randint(0, len(kept)), (op, box, cells))
                if len(kept) > 12:
                    op, box, cells = kept.pop()
                    seen = self.scene.seen(box, cells)
                    self.record.save(replace(op, kind="read", facts={"seen": seen}))
                    if cells.flags.writeable:
                        cells[...] = 0  # No later read may show this.
                yield

    def fortran(self):
        """The module calls the C interface, so this checks both."""
        scene, file = self.scene, self.record.path.with_suffix(".cells")
        words = [os.environ[FORTRAN_CLIENT], file, self.arrays[0].name, str(self.site.timeout)]
        environment = os.environ | {"UPWELL_CLUSTER": self.cluster.address}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}

        def call(verb, box):
            index = zip(scene.index(box), scene.shape, strict=True)
            spans = [range(*span.indices(size)) for span, size in index][::-1]
            numbers = [*(s.start + 1 for s in spans), *map(len, spans), *(s.step for s in spans)]
            print(verb, *numbers, file=program.stdin, flush=True)
            code, _, message = program.stdout.readline().partition(" ")
            if int(code):
                raise ERRORS.get(code, upwell.Error)(message)
            return [len(span) for span in reversed(spans)]

        with subprocess.Popen(words, env=environment, **pipes) as program:
            while True:
                shape = scene.draw(self.rng, 0)
                for step in range(scene.atoms[0]):
                    box = replace(shape, time=slice(step, step + 1))
                    if self.rng.random() < 0.1:
                        with self.record.change("write", mask=scene.mask(box), fortran=1) as op:
                            scene.cells(box, op.id).tofile(file)
                            call(self.rng.choice(["write", "start"]), box)
                    with self.record.observe("read", fortran=1) as op:
                        counts = call("read", box)
                        cells = np.fromfile(file, count=np.prod(counts)).reshape(counts)
                        self.note(op, box, cells)
                    yield
