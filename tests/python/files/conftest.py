"""What the tests of files share."""

import pytest

import upwell


@pytest.fixture
def load(store, name):
    return lambda files, **options: upwell.import_files(files, store, name, workers=2, **options)
