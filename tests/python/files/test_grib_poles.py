"""A polar stereographic grid lies round the pole that its message names."""

import itertools

import numpy as np
import pytest

import upwell
from upwell._files import workers

STEP_M, RADIUS_M = 100_000, 6_367_470
WAYS = [*itertools.product((1, -1), repeat=2)]


def _encode(edition, keys):
    import eccodes

    messages = []
    for east, north in WAYS:
        handle = eccodes.codes_grib_new_from_samples(f"regular_ll_sfc_grib{edition}")
        grid = {
            "gridType": "polar_stereographic", "Nx": 4, "Ny": 3, "DxInMetres": STEP_M,
            "DyInMetres": STEP_M, "orientationOfTheGridInDegrees": 10, "projectionCentreFlag": 128,
            "latitudeOfFirstGridPointInDegrees": -60, "longitudeOfFirstGridPointInDegrees": 50,
            "iScansNegatively": int(east < 0), "jScansPositively": int(north > 0),
        }  # fmt: skip
        for key, value in (grid | keys | ({"shapeOfTheEarth": 0} if edition > 1 else {})).items():
            eccodes.codes_set(handle, key, value)
        eccodes.codes_set_values(handle, np.arange(12.0))
        messages.append(eccodes.codes_get_message(handle))
    return messages


@pytest.mark.parametrize(
    ("edition", "keys"), [(1, {}), (2, {"LaDInDegrees": 60}), (2, {"LaDInDegrees": -60})]
)
def test_an_antarctic_grid_in_each_direction(store, name, tmp_path, edition, keys):
    with workers.processes(1) as pool:
        messages = pool.submit(_encode, edition, keys).result()
    for (east, north), message in zip(WAYS, messages, strict=True):
        (file := tmp_path / "in.grib").write_bytes(message)
        group = upwell.import_files(file, store, name, workers=1, replace=True)
        lat, lon = group["latitude"][:], group["longitude"][:]
        assert (lat[0, 0], lon[0, 0]) == pytest.approx((-60, 50))
        from_pole = RADIUS_M * (1 + np.sin(np.pi / 3)) * np.tan(np.radians(90 + lat) / 2)
        x, y = (from_pole * part(np.radians(lon - 10)) for part in (np.sin, np.cos))
        rows, columns = np.indices(lat.shape) * STEP_M
        np.testing.assert_allclose(
            [x - x[0, 0], y - y[0, 0]], [east * columns, north * rows], atol=1
        )
