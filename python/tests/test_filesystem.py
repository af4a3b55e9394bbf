"""The fsspec file system."""

import gzip
import pathlib
import pickle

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
