"""Fixtures: one dev cluster of real processes, and the package installed from a wheel."""

import os
import shutil
import uuid
from collections.abc import Iterator

import pytest
from support import REPOSITORY, Cluster

import cowstore


@pytest.fixture(scope="session", autouse=True)
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("cluster")
    os.environ["COWSTORE_BINARY"] = str(REPOSITORY / "bin" / "cowstore")
    os.environ["XDG_CACHE_HOME"] = str(tmp_path_factory.mktemp("cache"))
    os.environ["COWSTORE_CONFIG"] = str(directory / "admin.toml")
    cluster = Cluster(directory)
    try:
        cluster.run_dev_command("up", "--block-servers", "3", "--set", "block_size=64KiB")
        cluster.reserve_addresses()
        yield cluster
    finally:
        cluster.run_dev_command("down")
        shutil.rmtree(directory)


@pytest.fixture
def client() -> Iterator[cowstore.Client]:
    with cowstore.Client() as client:
        yield client


@pytest.fixture
def path() -> str:
    """An absent path in the cluster."""
    return f"/tests/{uuid.uuid4()}"
