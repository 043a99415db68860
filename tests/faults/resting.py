"""Roles for cells that rest under heavy reading and then change."""

import contextlib
import ctypes
import itertools
import os
import signal
import time

import numpy as np
from history import IDS_OF_A_CLIENT, OK, Op, Recorder
from lives import INDICES, STAGES, Life, digest
from roles import Client, persist
from scenes import BOTH, Box

import upwell

CHILD_NUMBERS = 10**6  # A reader's ids go into no cell, so they may be large.
PR_SET_PDEATHSIG = 1


class RestingClient(Client):
    def rewriter(self):
        """Writes each step in turn, and reads it just before and just after."""
        scene = self.scene
        for step, array in itertools.cycle(np.ndindex(scene.atoms[0], len(self.arrays))):
            shape = scene.draw(self.rng, array)
            box = Box(array, slice(step, step + 1), shape.rows, shape.columns, shape.parity)
            self.read(box)
            with self.record.change("write", mask=scene.mask(box)) as op:
                self.arrays[array][scene.index(box)] = scene.cells(box, op.id)
            self.read(box)
            yield

    def repeat(self, kind, read, describe, **facts):
        """Reads again and again for a few seconds, or until the array has gone.

        Of a row of equal answers only the first and last are recorded. No value comes back once it
        was replaced, so any order that explains those two explains the ones between.
        """
        until = time.monotonic() + self.rng.uniform(1, 6)
        before = first = last = None
        try:
            while time.monotonic() < until and before != "NotFound":
                start = time.monotonic_ns()
                try:
                    cells, outcome = read(), OK
                except upwell.Error as error:
                    cells, outcome = error, type(error).__name__
                end = time.monotonic_ns()
                answer = (cells.shape, cells.tobytes()) if outcome == OK else outcome
                if answer == before:
                    last = start, end, last[2] + 1 if last else 0
                else:
                    self.end_row(first, last)
                    found = {"seen": describe(cells)} if outcome == OK else {"error": str(cells)}
                    first = Op(next(self.record.ids), kind, start, end, outcome, facts | found)
                    self.record.save(first)
                    before, last = answer, None
                yield
        finally:
            self.end_row(first, last)

    def end_row(self, first, last):
        if last:
            start, end, between = last
            facts = first.facts | {"between": between}
            self.record.save(
                Op(next(self.record.ids), first.kind, start, end, first.outcome, facts)
            )

    def poll(self, box):
        array, index = self.arrays[box.array], self.scene.index(box)
        return self.repeat("read", lambda: array[index], lambda cells: self.scene.seen(box, cells))

    def poller(self):
        """Half of its boxes are one atom, which needs no node but one."""
        while True:
            box = self.scene.draw(self.rng)
            if self.rng.random() < 0.5:
                starts = [self.rng.randrange(count) for count in self.scene.atoms]
                box = Box(box.array, *(slice(start, start + 1) for start in starts), BOTH)
            yield from self.poll(box)

    def sitter(self):
        """Stays on one atom, so that it holds one node's cells when they are overwritten."""
        step = next(self.record.ids) // IDS_OF_A_CLIENT % self.scene.atoms[0]
        while True:
            starts = [step, *(self.rng.randrange(count) for count in self.scene.atoms[1:])]
            yield from self.poll(Box(0, *(slice(start, start + 1) for start in starts), BOTH))

    def trailer(self):
        """Stays on one of the oldest steps, or creeps on, until a drop takes what it holds."""
        while True:
            first = max(0, (count := self.ask_length(0) or 0) - self.scene.kept + 5)
            repeats = self.rng.choice([1, 1000, 1000])
            for step in np.repeat(np.arange(first, count), repeats).tolist():
                yield
                if self.read_steps(0, step, step + 1).outcome != OK:
                    break
            yield

    def sweeper(self):
        """Goes round the steps with plain reads, so that its handle reads ahead."""
        while True:
            shape, steps = self.scene.draw(self.rng), self.scene.atoms[0]
            for turn in range(40):
                step = slice(turn % steps, turn % steps + 1)
                self.read(Box(shape.array, step, shape.rows, shape.columns, shape.parity))
                yield

    def forker(self):
        """Its child polls through the same handles with no pause, and is frozen amid its reads.
        At the fork, the parent holds the child's first cells."""
        for number in itertools.count(next(self.record.ids) * CHILD_NUMBERS):
            box = self.scene.draw(self.rng)
            for _ in range(5):
                self.read(box)
                time.sleep(0.01)
            if not (child := os.fork()):
                self.run_child(box, number)
            while not (ended := os.waitid(os.P_PID, child, os.WEXITED | os.WNOHANG)):
                time.sleep(self.rng.uniform(0, 0.3))
                os.kill(child, signal.SIGSTOP)
                time.sleep(self.rng.choice([0.01, 0.1, 1.3, 2.5]))
                os.kill(child, signal.SIGCONT)
            assert ended.si_status == 0, f"a forked reader failed: {ended}"
            yield

    def run_child(self, box, number):
        ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        os.nice(10)
        self.record = Recorder(self.record.path.parent, self.scene.name, number)
        time.sleep(self.rng.choice([0, 0.2]))
        for _ in self.poll(box):
            pass
        os._exit(0)

    def keeper(self):
        return self.keep(Life)

    def keep(self, kind):
        """Takes one array after another through its life."""
        while True:
            life = kind(next(self.record.ids))
            for stage in STAGES:
                with self.record.change("stage", life=life.number, stage=stage):
                    persist(life.advance, self, stage)
                yield

    def visitor(self):
        while True:
            with contextlib.suppress(upwell.Unavailable, upwell.NotFound):
                if names := [name for name in self.group.list() if not name.endswith("time")]:
                    name = self.rng.choice(names)
                    yield from self.visit(self.group[name], int(name.partition("/")[0]))
            yield

    def visit(self, array, life):
        index = self.rng.choice(list(INDICES))
        return self.repeat("look", lambda: array[INDICES[index]], digest, life=life, index=index)
