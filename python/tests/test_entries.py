"""Attributes, existing destinations and quotas."""

import os
import random

import pytest
from support import REPOSITORY, read_file, run_command

import cowstore


def set_quota(path: str, size: str) -> None:
    run_command(os.environ["COWSTORE_BINARY"], "quota", "set", path, size)


def test_version_is_that_of_the_release() -> None:
    assert cowstore.__version__ == (REPOSITORY / "internal/base/release/VERSION").read_text().strip()


def test_existing_destination_raises_file_exists_error(client: cowstore.Client, path: str) -> None:
    client.mkdir(path)
    with pytest.raises(FileExistsError):
        client.mkdir(path)
    with pytest.raises(FileExistsError):
        client.symlink("target", path)


def test_attributes_round_trip(client: cowstore.Client, path: str) -> None:
    client.open(path, "wb").close()
    created = client.stat(path)
    assert client.get_extended_attributes(path) == {}
    client.set_attributes(path, extended_attributes={"user.a": b"\xff\0", "user.empty": b"", "user.b": b"b"})
    changed = client.set_attributes(path, modified_time_ns=1, extended_attributes={"user.b": None})
    assert client.get_extended_attributes(path) == {"user.a": b"\xff\0", "user.empty": b""}
    assert changed.modified_time < created.commit_time == changed.commit_time < changed.changed_time


def test_quota_refuses_early_or_keeps_the_upload(client: cowstore.Client, path: str) -> None:
    client.mkdir(path)
    set_quota(path, "1MiB")
    chunk = random.Random(1).randbytes(600 << 10)
    with pytest.raises(cowstore.QuotaExceededError) as refusal, client.open(path + "/file", "wb") as file:
        file.write(chunk * 2)
    assert refusal.value.recovery_path is None

    with pytest.raises(cowstore.QuotaExceededError) as refusal, client.open(path + "/file", "wb") as file:
        file.write(chunk)
        file.write(chunk)
    recovery_path = refusal.value.recovery_path
    assert recovery_path is not None and client.list_directory(path) == []
    (kept,) = client.list_directory(path, deleted=True)
    assert kept.path == recovery_path and kept.is_deleted
    with pytest.raises(cowstore.QuotaExceededError):
        client.restore(recovery_path)
    set_quota(path, "none")
    client.restore(recovery_path)
    assert read_file(client, recovery_path) == chunk * 2
