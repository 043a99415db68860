"""Known issues in which a time or a field is taken for another.

Only each test's last check may fail as expected, so the set-ups assert nothing.
"""

import numpy as np
import pytest
from test_steps import add_diagnostic, new_run, opened

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see the README's known issues"
)


def test_a_late_variable_that_was_computed_from_a_withdrawn_step_is_not_shown(store, name):
    run = new_run(store, name)
    kelvin = add_diagnostic(run)
    run.unpublish(3)
    derived = run["sst"][3] + 273
    run.append({"time": 18, "sst": np.zeros(4)})
    kelvin[3] = derived
    assert opened(run).kelvin[3, 0] != 18 + 273
