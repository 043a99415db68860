"""Each module of this folder lists its rows in `ROWS`."""

import importlib
import pkgutil

from scorecard.row import Row

ROWS: dict[str, Row] = {
    row.name: row
    for module in pkgutil.iter_modules(__path__)
    for row in importlib.import_module(f"{__name__}.{module.name}").ROWS
}
