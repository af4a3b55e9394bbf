"""Transactions are atomic, and each commit outcome has its own exception."""

import concurrent.futures
import io
import pickle
from typing import Any

import pytest
from support import Cluster, read_file, write_file

import cowstore
from cowstore import Client


def test_operations_commit_together(client: Client, path: str) -> None:
    write_file(client, path + "/old", b"old")
    with client.begin() as transaction:
        transaction.open(path + "/text", "w").write("still open")
        transaction.rename(path + "/old", path + "/new")
        transaction.symlink("new", path + "/link")
        transaction.set_attributes(path + "/new", permissions=0o2750, modified_time_ns=10**18)
        assert not client.exists(path + "/new")
    link, new, text = client.list_directory(path)
    assert link.symlink_target == "new"
    assert (new.permissions, new.modified_time.year) == (0o2750, 2001)
    assert read_file(client, text.path) == b"still open"


def test_exception_in_one_file_aborts_the_transaction(client: Client, path: str) -> None:
    with pytest.raises(cowstore.AbortedError), client.begin() as transaction:
        transaction.mkdir(path)
        with pytest.raises(RuntimeError), transaction.open(path + "/file", "wb"):
            raise RuntimeError
    assert not client.exists(path)


def test_conflict_commits_nothing_and_names_the_current_version(client: Client, path: str) -> None:
    with pytest.raises(cowstore.ConflictError) as raised, client.begin() as transaction:
        transaction.mkdir(path + "-directory")
        transaction.open(path, "wb").write(b"second")
        first = write_file(client, path, b"first")
    error = pickle.loads(pickle.dumps(raised.value))
    assert (error.path, error.current.version) == (path, first.version)
    assert not client.exists(path + "-directory")


def test_patch_history_and_restore(client: Client, path: str) -> None:
    first = write_file(client, path + "/a", b"abcdef")
    second = client.patch(path + "/a", {1: b"X", 8: b"YZ"}, size=9)
    client.patch(path + "/a", {0: b"C"}, to=path + "/b")
    with pytest.raises(cowstore.ConflictError):
        client.patch(path + "/a", {0: b"stale"}, if_version=first.version)
    assert [entry.version for entry in client.list_history(path + "/a")] == [second.version, first.version]
    assert read_file(client, path + "/a", first.version) == b"abcdef"
    client.remove(path, recursive=True)
    client.restore(path, recursive=True)
    assert [read_file(client, entry.path) for entry in client.list_directory(path)] == [b"aXcdef\0\0Y", b"CXcdef\0\0Y"]


def test_threads_merge_patches_of_different_blocks(client: Client, path: str) -> None:
    block_size, block_count = 64 << 10, 32
    blocks = [bytes([index + 1]) * block_size for index in range(block_count)]
    write_file(client, path, bytes(block_size * block_count))
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(
            pool.map(
                lambda index: client.patch(path, {index * block_size: blocks[index]}, merge=True), range(block_count)
            )
        )
        assert set(pool.map(lambda _: read_file(client, path), range(16))) == {b"".join(blocks)}


def test_commit_without_quorum_is_refused(cluster: Cluster, client: Client, path: str) -> None:
    with Client(timeout=3) as refused_client, refused_client.begin() as transaction:
        transaction.mkdir(path)
        try:
            cluster.stop_catalogs()
            with pytest.raises(cowstore.RefusedError):
                refused_client.exists(path)
            with pytest.raises(cowstore.NoQuorumError):
                transaction.commit()
        finally:
            cluster.run_dev_command("up")
        transaction.abort()
    with pytest.raises(cowstore.AbortedError):
        client.resolve(transaction.id)
    assert not client.exists(path)


@pytest.mark.parametrize("has_second_buffer", [False, True])
def test_commit_flushes_the_wrappers_of_open_files(client: cowstore.Client, path: str, has_second_buffer: bool) -> None:
    with client.begin() as transaction:
        file: Any = transaction.open(path, "wb")
        wrapper = io.TextIOWrapper(io.BufferedWriter(file) if has_second_buffer else file)
        wrapper.write("text")
    assert read_file(client, path) == b"text"
