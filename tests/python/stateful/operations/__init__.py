"""All that a sequence may do. To add an operation, write a function with `@operation`."""

from stateful.operations import copying, freeing, making, stepping, updating  # noqa: F401
from stateful.operations.drawing import OPERATIONS

THEMES = sorted({theme for _, _, themes in OPERATIONS.values() for theme in themes})
THEME_FACTOR = 5
STEPS = 20  # In a sequence. One may make several calls, or none.


def weights(chosen):
    """Each operation's, in a sequence with those themes."""
    return {
        name: weight * (THEME_FACTOR if set(themes) & set(chosen) else 1)
        for name, (_, weight, themes) in OPERATIONS.items()
    }


def perform(world, name, random):
    """With no run to work on, it first makes one."""
    if not world.runs and not name.startswith("create"):
        making.create(world, random)
    OPERATIONS[name][0](world, random)
