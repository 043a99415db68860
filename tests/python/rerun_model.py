"""What the manual lets a reader expect of a run that is restarted. It knows nothing of the store.

Each cell's value is the number of the attempt that wrote it, and a late variable's is that of the
model's cells from which it was derived. The rules are:

    loss    Cells that are published or kept, or were written since the restart began, are there.
            So are a rerun's, if a slow rank withdraws its first step again and writes into a gap.
    mix     A published step shows one attempt, but for cells that the caller kept.
    hidden  A published step shows what its attempt wrote.
            So it does if the model wrote a late variable first, once it had taken the step.
    stall   No write or `publish` that the manual allows is refused.
    ticket  A ticket is refused once its step has been withdrawn.
"""

STEPS, WIDTH = 4, 4
WHOLE = (0, WIDTH)
FORCING, FORCED = "forcing", -1  # The model only reads this variable, and keeps it at each restart.


class BrokenRuleError(AssertionError):
    def __init__(self, rule, detail):
        super().__init__(f"{rule}: {detail}")
        self.rule = rule


class PlainRun:
    """A row is a (variable, step). It holds the value of each cell that may still be there."""

    def __init__(self, leaders, window=None):
        self.leaders, self.window = leaders, window
        self.rows = {}
        self.saved = set()  # Rows whose cells of the step's attempt must be there.
        self.dead = set()  # Rows that their next write empties.
        self.doubted = set()  # Rows that may need a whole write before they are published.
        self.freed = set()  # Rows that the window may have dropped.
        self.footprints = {}  # By variable: a rerun's first step, and what it wrote there.
        self.reruns = {}  # By variable: what it had written when that step was withdrawn again.
        self.shown = set()
        self.taken = set()  # Steps that `resize` has given their times again.
        self.restarts = 0
        self.caller = None  # The process that began the last one.
        self.first_withdrawn = None  # Until the rerun publishes.
        self.attempt = [0] * STEPS  # What the model's next write stores.
        self.begun = [0] * STEPS  # What its last write stored.
        self.withdrawals = [0] * STEPS

    def value_for(self, path, step):
        if path == FORCING:
            return FORCED
        return self.attempt[step] if path in self.leaders else self.begun[step]

    def write(self, path, step, tile, value):
        row = path, step
        self.spare_rerun(path, step, tile)
        if row in self.dead | self.freed:
            self.rows.pop(row, None)
            if self.footprints.get(path, (None,))[0] == step:
                del self.footprints[path]
                self.reruns.pop(path, None)
        if step == self.footprints.get(path, (self.first_withdrawn,))[0]:
            self.footprints.setdefault(path, (step, set()))[1].update(range(*tile))
        if path in self.leaders:
            self.begun[step] = value
        cells = self.rows.setdefault(row, {})
        if {*cells.values()} - {value}:
            self.doubted.add(row)
        if tile == WHOLE:
            self.doubted.discard(row)
        cells |= dict.fromkeys(range(*tile), value)
        self.dead.discard(row)
        self.freed.discard(row)
        self.saved.add(row)

    def spare_rerun(self, path, step, tile):
        if step not in self.reruns.get(path, ()):
            return
        rows = {(path, own) for own in self.reruns.pop(path)} & self.dead
        if tile != WHOLE and not self.footprints[path][1] >= {*range(*tile)}:
            self.dead -= rows
            self.doubted |= rows
            self.saved |= rows

    def forget(self, path):
        rows = {row for row in self.rows if row[0] == path}
        self.rows = {row: cells for row, cells in self.rows.items() if row not in rows}
        for marked in (self.saved, self.dead, self.doubted):
            marked -= rows
        self.footprints.pop(path, None)
        self.reruns.pop(path, None)

    def withdraw(self, first):
        self.shown -= {*range(first, STEPS)}
        self.taken -= {*range(first, STEPS)}
        for step in range(first, STEPS):
            self.withdrawals[step] += 1

    def unpublish(self, first, caller=0):
        self.withdraw(first)
        self.restarts += 1
        self.attempt[first:] = [self.restarts] * (STEPS - first)
        opened = STEPS if self.first_withdrawn is None else self.first_withdrawn
        for path, (step, _) in [*self.footprints.items()] * (first < opened):
            written = self.rows.keys() - self.dead
            self.reruns[path] = {own for own in range(first, STEPS) if (path, own) in written}
            if step != first or caller == self.caller:
                del self.footprints[path], self.reruns[path]
        for row in self.rows:
            if row[0] == FORCING or row[1] < first:
                continue
            if row[1] < opened:
                self.dead.add(row)
                self.saved.discard(row)
            elif row not in self.dead:
                self.doubted.add(row)
        self.doubted -= self.dead
        self.first_withdrawn = min(first, opened)
        if first < opened:
            self.caller = caller

    def is_clean(self, row):
        """Whether it holds the step's attempt alone, beyond doubt."""
        values = {*self.rows.get(row, {}).values()} - {FORCED}
        return values <= {self.begun[row[1]]} and row not in self.doubted | self.freed

    def may_publish(self, step):
        return all(self.is_clean((path, step)) for path in self.leaders)

    def publish(self, step):
        self.shown.add(step)
        self.attempt[step] = self.begun[step]
        for row in self.rows:
            if row[1] == step and self.is_clean(row):
                self.dead.discard(row)
                self.saved.add(row)
        if self.first_withdrawn is not None and step >= self.first_withdrawn:
            self.first_withdrawn = None
        self.expire()

    def expire(self):
        if self.window:
            self.freed |= {row for row in self.rows if self.is_behind_window(row[1])}

    def is_behind_window(self, step):
        return bool(self.window) and step <= max(self.shown, default=-1) - self.window

    def owed(self, row):
        """The cells that the row must hold, by their index."""
        if row not in self.saved - self.freed:
            return {}
        values = {FORCED, self.begun[row[1]]}
        is_leader = row[0] in self.leaders
        return {x: value for x, value in self.rows[row].items() if is_leader or value in values}
