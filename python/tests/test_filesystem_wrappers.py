"""fsspec's caches, DirFileSystem and archives around the file system."""

import contextlib
import io
import zipfile
from typing import Any

import fsspec
import pytest
from fsspec.implementations.dirfs import DirFileSystem

import cowstore
from cowstore.filesystem import CowstoreFileSystem

fsspec.register_implementation("cowstore", CowstoreFileSystem, clobber=True)


@pytest.fixture(params=["blockcache", "filecache", "simplecache", "dir"])
def wrapper(request: pytest.FixtureRequest) -> Any:
    filesystem = CowstoreFileSystem(skip_instance_cache=True)
    if request.param == "dir":
        return DirFileSystem("/", filesystem, skip_instance_cache=True)
    return fsspec.filesystem(request.param, fs=filesystem, skip_instance_cache=True)


@pytest.mark.parametrize("is_aborted", [False, True])
def test_transaction_is_one_commit(wrapper: Any, path: str, is_aborted: bool) -> None:
    wrapper.pipe(path + "/old", b"old")
    with contextlib.suppress(KeyError), wrapper.transaction:
        with wrapper.open(path + "/new", "wb") as file:
            file.write(b"new")
        wrapper.rm(path + "/old")
        assert wrapper.fs.find(path) == [path + "/old"]
        if is_aborted:
            raise KeyError
    expected = "old" if is_aborted else "new"
    wrapper.pipe(path + "/later", b"")
    assert wrapper.fs.cat(path + "/*") == {f"{path}/{expected}": expected.encode(), path + "/later": b""}


def test_refused_transaction_changes_nothing_and_ends(wrapper: Any, client: cowstore.Client, path: str) -> None:
    wrapper.pipe(path + "/old", b"old")
    wrapper.start_transaction()
    wrapper.pipe(path + "/new", b"new")
    wrapper.rm(path + "/old")
    client.remove(path + "/old")
    with pytest.raises(cowstore.Error):
        wrapper.end_transaction()
    wrapper.pipe(path + "/later", b"")
    assert wrapper.fs.find(path) == [path + "/later"]


def test_wrapper_of_another_file_system_keeps_its_transaction() -> None:
    assert type(DirFileSystem("/", fsspec.filesystem("memory")).transaction) is fsspec.transaction.Transaction


@pytest.mark.parametrize("cache", ["filecache", "simplecache"])
@pytest.mark.parametrize("open_url", [fsspec.open, fsspec.open_files])
def test_exclusive_mode_of_a_cache_replaces_no_file(path: str, cache: str, open_url: Any) -> None:
    url, options = f"{cache}::cowstore://{path}", {cache: {"skip_instance_cache": True}}

    def create_file(content: bytes) -> None:
        with open_url(url if open_url is fsspec.open else [url], "xb", **options) as opened:
            (opened[0] if isinstance(opened, list) else opened).write(content)

    create_file(b"first")
    with pytest.raises(FileExistsError):
        create_file(b"second")
    assert CowstoreFileSystem().cat(path) == b"first"


@pytest.mark.parametrize("uses_open_file", [False, True])
def test_exception_in_the_block_of_a_file_commits_nothing(wrapper: Any, path: str, uses_open_file: bool) -> None:
    wrapper.pipe(path, b"old")
    with pytest.raises(KeyError):
        with fsspec.core.OpenFile(wrapper, path, "wb") if uses_open_file else wrapper.open(path, "wb") as file:
            file.write(b"part")
            raise KeyError
    assert wrapper.fs.cat(path) == wrapper.cat(path) == b"old"


def test_append_keeps_the_content_or_raises(wrapper: Any, path: str) -> None:
    wrapper.fs.pipe(path, expected := b"old")
    with contextlib.suppress(FileExistsError):
        with wrapper.open(path, "ab") as file:
            file.write(b"new")
        expected = b"oldnew"
    assert wrapper.fs.cat(path) == expected


def test_zip_member_that_is_opened_in_an_except_block_commits(path: str) -> None:
    member = fsspec.open("zip://report::cowstore://" + path, "wb", zip={"mode": "w"})
    try:
        raise KeyError
    except KeyError:
        with member as file:
            file.write(b"failed")
    assert zipfile.ZipFile(io.BytesIO(CowstoreFileSystem().cat(path))).read("report") == b"failed"
