"""The fsspec file system."""

import contextlib
import gzip
import pathlib
import pickle
import random
import unittest.mock
from typing import Any

import fsspec
import pytest

import cowstore
from cowstore.filesystem import CowstoreFileSystem


@pytest.fixture(scope="module")
def filesystem() -> CowstoreFileSystem:
    fsspec.register_implementation("cowstore", CowstoreFileSystem, clobber=True)
    return CowstoreFileSystem()


def test_directory_operations(filesystem: CowstoreFileSystem, path: str) -> None:
    filesystem.pipe(f"cowstore:/{path}/a/one", b"0123456789")
    filesystem.copy(path + "/a", path + "/b", recursive=True)
    filesystem.mv(path + "/b/one", path + "/b/two")
    assert filesystem.find(path) == [path + "/a/one", path + "/b/two"]
    assert filesystem.ls(path + "/b/two", detail=False) == [path + "/b/two"]
    assert pickle.loads(pickle.dumps(filesystem)).cat_file(path + "/b/two", -4, -1) == b"678"
    with pytest.raises(FileExistsError):
        filesystem.mkdir(path)
    with pytest.raises(NotADirectoryError):
        filesystem.rmdir(path + "/b/two")
    with pytest.raises(cowstore.NotEmptyError):
        filesystem.rm(path)
    filesystem.rm(path + "/*/t*")
    assert filesystem.du(path) == 10
    filesystem.rm(path, recursive=True)
    assert not filesystem.exists(path)


def test_tree_round_trips(filesystem: CowstoreFileSystem, path: str, tmp_path: pathlib.Path) -> None:
    (tmp_path / "source/shot").mkdir(parents=True)
    (tmp_path / "source/shot/file").write_bytes(b"content")
    filesystem.put(str(tmp_path / "source"), path, recursive=True)
    filesystem.get(path, str(tmp_path / "copy"), recursive=True)
    assert (tmp_path / "copy/shot/file").read_bytes() == b"content"


@pytest.mark.parametrize("compression", [None, "gzip"])
def test_exception_commits_nothing(filesystem: CowstoreFileSystem, path: str, compression: str | None) -> None:
    with pytest.raises(RuntimeError), fsspec.open("cowstore://" + path, "wt", compression=compression) as file:
        file.write("partial")
        raise RuntimeError
    assert not filesystem.exists(path)


def test_open_with_compression_only_reads(filesystem: CowstoreFileSystem, path: str) -> None:
    filesystem.pipe(path, gzip.compress(b"text"))
    with pytest.raises(ValueError, match="fsspec.open"):
        filesystem.open(path, "wb", compression="gzip")
    with filesystem.open(path, "r", compression="gzip") as file:
        assert file.read() == "text"


def test_transaction_is_one_commit(filesystem: CowstoreFileSystem, client: cowstore.Client, path: str) -> None:
    with pytest.raises(cowstore.ConflictError), filesystem.transaction:
        filesystem.pipe({path + "/a": b"a", path + "/b": b"b"})
        client.symlink("target", path + "/b")
    assert not filesystem.exists(path + "/a")
    filesystem.start_transaction()
    filesystem.write_text(path + "/a", "text")
    filesystem.end_transaction()
    assert filesystem.read_text(path + "/a") == "text"


def read_tree(filesystem: CowstoreFileSystem, root: str) -> dict[str, bytes]:
    return {name.removeprefix(root): filesystem.cat_file(name) for name in filesystem.find(root)}


UNMOVED = {"/d/a": b"a", "/d/b": b"b", "/d/s/a": b"c"}


@pytest.mark.parametrize(
    "source, destination, expected",
    [
        ("/d/a", "/d/", UNMOVED),
        ("/d/a", "/d/./a", UNMOVED),
        ("/d/*", "/d", UNMOVED),
        ("/d", "/", UNMOVED),
        ("/d", "/d", UNMOVED),
        (["/d/a", "/d/b"], ["/d/a", "/d/c"], {"/d/a": b"a", "/d/c": b"b", "/d/s/a": b"c"}),
        (["/d/b", "/d/a"], ["/d/c", "/d/b"], {"/d/b": b"a", "/d/c": b"b", "/d/s/a": b"c"}),
        ("/d/*", "/d/s", {"/d/s/a": b"a", "/d/s/b": b"b"}),
        ("/d/*", "/e", {"/e/a": b"a", "/e/b": b"b", "/e/s/a": b"c"}),
        ("/d/s", "/e/", {"/d/a": b"a", "/d/b": b"b", "/e/s/a": b"c"}),
        ("/d", "/d/s", ValueError),
        (["/d/a", "/d/b"], ["/d/b", "/d/a"], ValueError),
        (["/d/a", "/d/s/a"], "/e", ValueError),
        ("/d/absent", "/d/", FileNotFoundError),
    ],
)
def test_move_loses_no_source(
    filesystem: CowstoreFileSystem, path: str, source: Any, destination: Any, expected: Any
) -> None:
    filesystem.pipe({path + name: content for name, content in UNMOVED.items()})
    source, destination = [
        path + names if isinstance(names, str) else [path + name for name in names] for names in (source, destination)
    ]
    outcome: Any = contextlib.nullcontext() if isinstance(expected, dict) else pytest.raises(expected)
    with outcome:
        filesystem.mv(source, destination, recursive=True)
    assert read_tree(filesystem, path) == (expected if isinstance(expected, dict) else UNMOVED)


def test_file_without_autocommit_needs_commit(filesystem: CowstoreFileSystem, path: str) -> None:
    for method in "discard", "commit":
        with filesystem.open(path, "w", autocommit=False) as file:
            file.write(method)
        assert not filesystem.exists(path)
        getattr(file, method)()
    assert filesystem.cat(path) == b"commit"


def test_symlinks(filesystem: CowstoreFileSystem, path: str, tmp_path: pathlib.Path) -> None:
    filesystem.mkdir(path + "/d/v1")
    for name, target in {"latest": "v1", "alias": "latest/file", "dangling": "absent", "loop": "loop"}.items():
        filesystem.client.symlink(target, f"{path}/d/{name}")
    filesystem.pipe(path + "/d/latest/file", b"content")
    assert filesystem.cat(path + "/d/alias") == filesystem.cat(path + "/d/v1/file") == b"content"
    assert filesystem.size(path + "/d/alias") == 7
    assert filesystem.glob(path + "/d/latest/*") == [path + "/d/latest/file"]
    assert filesystem.lexists(path + "/d/dangling") and not filesystem.exists(path + "/d/dangling")

    filesystem.copy(path + "/d", path + "/copy", recursive=True)
    filesystem.get(path + "/copy", str(tmp_path / "tree"), recursive=True)
    filesystem.get(path + "/copy/latest", str(tmp_path / "latest"), recursive=True)
    for name in "tree/alias", "tree/latest/file", "latest/file":
        assert (tmp_path / name).read_bytes() == b"content"
    assert str((tmp_path / "tree/dangling").readlink()) == "absent"

    filesystem.rm(path + "/d/[adl]*", recursive=True)
    assert read_tree(filesystem, path + "/d") == {"/v1/file": b"content"}


@pytest.mark.filterwarnings("ignore:unclosed file:ResourceWarning")  # fsspec's MMapCache does not close its file.
@pytest.mark.parametrize("cache", ["blockcache", "filecache", "simplecache"])
def test_cache_reads_one_version(filesystem: CowstoreFileSystem, path: str, tmp_path: pathlib.Path, cache: str) -> None:
    content = random.Random(1).randbytes(6 << 20)
    filesystem.pipe(path, content)
    with fsspec.open(f"{cache}::cowstore://{path}", **{cache: {"cache_storage": str(tmp_path)}}) as file:
        start = file.read(10)
        filesystem.pipe(path, bytes(len(content)))
        assert start + file.read() == content


def test_existing_content_survives_touch_and_create(filesystem: CowstoreFileSystem, path: str) -> None:
    filesystem.pipe(path, b"content")
    filesystem.client.set_attributes(path, modified_time_ns=0)
    filesystem.touch(path, truncate=False)
    with pytest.raises(FileExistsError):
        filesystem.pipe_file(path, b"other", mode="create")
    with pytest.raises(FileExistsError):
        filesystem.put_file(__file__, path, mode="create")
    with pytest.raises(FileExistsError):
        filesystem.makedirs(path, exist_ok=True)
    assert filesystem.cat(path) == b"content" and filesystem.modified(path).year > 1970


def test_outage_is_not_reported_as_absence(
    filesystem: CowstoreFileSystem, path: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(filesystem.client, "_call_method", unittest.mock.Mock(side_effect=cowstore.NoQuorumError))
    for method in "exists", "lexists", "isdir", "isfile", "find", "du":
        with pytest.raises(cowstore.NoQuorumError):
            getattr(filesystem, method)(path)
    with pytest.raises(cowstore.NoQuorumError):
        list(filesystem.walk(path))
