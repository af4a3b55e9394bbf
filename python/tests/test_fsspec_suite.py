"""The abstract test suite of fsspec. Releases before 2023.5 have none, and this module then defines no test."""

import importlib
import pathlib
import uuid

import fsspec
import pytest

from cowstore.filesystem import CowstoreFileSystem


class Fixtures:
    @pytest.fixture
    def fs(self) -> CowstoreFileSystem:
        return CowstoreFileSystem()

    @pytest.fixture
    def fs_path(self) -> str:
        return f"/tests/{uuid.uuid4()}"


if (pathlib.Path(fsspec.__file__).parent / "tests/abstract").exists():
    suite = importlib.import_module("fsspec.tests.abstract")
    for name, tests in vars(suite).items():
        if name.endswith("Tests"):
            globals()[f"Test{name}"] = type(f"Test{name}", (tests, Fixtures, suite.AbstractFixtures), {})
