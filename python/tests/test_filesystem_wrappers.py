"""fsspec's caches, DirFileSystem and archives around the file system."""

import contextlib
import gc
import io
import pathlib
import pickle
import zipfile
from typing import Any

import fsspec
import pytest
from fsspec.implementations.cached import LocalTempFile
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


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("prefix", ["", "zip://report::"])
def test_exception_that_is_raised_again_in_the_block_commits_nothing(path: str, prefix: str) -> None:
    def write_report() -> None:
        try:
            raise KeyError
        except KeyError:
            with fsspec.open(f"{prefix}cowstore://{path}", "wb", zip={"mode": "w"}) as file:
                file.write(b"part")
                raise

    with pytest.raises(KeyError):
        write_report()
    gc.collect()  # Otherwise the finalizer of the aborted archive would raise in another test.
    assert not CowstoreFileSystem().exists(path)


def test_second_start_keeps_the_transaction_and_its_order(wrapper: Any, path: str) -> None:
    wrapper.start_transaction()
    wrapper.pipe(path + "/a", b"new")
    with pytest.raises(ValueError):
        wrapper.start_transaction()
    wrapper.fs.mv(path + "/a", path + "/b")
    wrapper.end_transaction()
    assert wrapper.fs.cat(path + "/*") == {path + "/b": b"new"}


def test_transaction_excludes_other_users_of_the_wrapped_file_system(path: str) -> None:
    filesystem = CowstoreFileSystem(skip_instance_cache=True)
    with contextlib.suppress(KeyError), DirFileSystem("/", filesystem, skip_instance_cache=True).transaction:
        filesystem.pipe(path, b"log")
        raise KeyError
    assert filesystem.cat(path) == b"log"


def test_open_files_of_a_cache_commits_no_truncated_version(client: cowstore.Client, path: str) -> None:
    with fsspec.open_files([f"simplecache::cowstore://{path}"], "wb") as files:
        files[0].write(b"tail")
    assert {entry.size for entry in client.list_history(files[0].path)} == {4}


def test_append_to_a_cached_copy_commits(path: str, tmp_path: pathlib.Path) -> None:
    filesystem = CowstoreFileSystem()
    filesystem.pipe(path, b"old")
    filesystem.get_file(path, cached_path := str(tmp_path / "cached"))
    with LocalTempFile(filesystem, path, fn=cached_path, mode="ab") as file:
        file.write(b"new")
    assert filesystem.cat(path) == b"oldnew"


def test_aborted_transaction_leaves_nothing_in_the_cache(wrapper: Any, path: str) -> None:
    wrapper.fs.pipe(path, b"old")
    with contextlib.suppress(KeyError), wrapper.transaction:
        wrapper.pipe(path, b"aborted")
        raise KeyError
    assert wrapper.cat(path) == b"old"


@pytest.mark.parametrize("wrapper", ["filecache", "simplecache"], indirect=True)
def test_transaction_of_a_cache_commits_only_complete_files(wrapper: Any, path: str) -> None:
    with wrapper.transaction:
        with contextlib.suppress(KeyError), wrapper.open(path + "/failed", "wb") as file:
            file.write(b"part")
            raise KeyError
        file = wrapper.open(path + "/open", "wb")
        file.write(b"whole")
    file.close()
    assert wrapper.fs.cat(path + "/*") == {path + "/open": b"whole"}


def test_copy_that_is_pickled_in_a_transaction_is_read_only(wrapper: Any, path: str) -> None:
    wrapper.pipe(path, b"old")
    with wrapper.transaction:
        unpickled = pickle.loads(pickle.dumps(wrapper))
    for filesystem in (unpickled, pickle.loads(pickle.dumps(unpickled))):
        with pytest.raises(ValueError, match="pickled during a transaction"):
            filesystem.rm(path)
        assert filesystem.cat(path) == b"old"
    pickle.loads(pickle.dumps(wrapper.rm))(path)
    assert not wrapper.fs.exists(path)


def test_method_that_is_bound_before_a_transaction_joins_it(wrapper: Any, path: str) -> None:
    wrapper.pipe(path, b"old")
    remove_file = wrapper.rm
    with wrapper.transaction:
        remove_file(path)
        assert wrapper.fs.exists(path)
    assert not wrapper.fs.exists(path)


@pytest.mark.parametrize("wrapper", ["filecache", "simplecache"], indirect=True)
def test_aborted_transaction_discards_the_files_of_an_inner_cache(wrapper: Any, path: str) -> None:
    wrapper.fs.pipe(path, b"old")
    outer = DirFileSystem("/", wrapper, skip_instance_cache=True)
    with contextlib.suppress(KeyError), outer.transaction:
        file = outer.open(path, "wb")
        file.write(b"aborted")
        raise KeyError
    assert not pathlib.Path(file.name).exists()
    assert outer.cat(path) == b"old"


@pytest.mark.parametrize("cached_content", [b"", b"tick "])
def test_append_to_an_outdated_copy_raises(path: str, tmp_path: pathlib.Path, cached_content: bytes) -> None:
    filesystem = CowstoreFileSystem()
    filesystem.pipe(path, b"tick tick ")
    (cached_path := tmp_path / "cached").write_bytes(cached_content)
    with pytest.raises(FileExistsError), LocalTempFile(filesystem, path, fn=str(cached_path), mode="ab") as file:
        file.write(b"tick tick tock")
    assert filesystem.cat(path) == b"tick tick "


@pytest.mark.parametrize("mode, content", [("wb", b"new"), ("w", "new")])
def test_close_aborts_only_after_an_exception_newer_than_the_file(
    wrapper: Any, path: str, mode: str, content: Any
) -> None:
    wrapper.pipe(path, b"old")
    try:
        with contextlib.closing(wrapper.open(path, mode)) as file:
            file.write(content)
            raise KeyError
    except KeyError:
        assert wrapper.fs.cat(path) == wrapper.cat(path) == b"old"
        with contextlib.closing(wrapper.open(path, mode)) as file:
            file.write(content)
    assert wrapper.fs.cat(path) == b"new"


@pytest.mark.parametrize("wrapper", ["simplecache"], indirect=True)
def test_transaction_appends_twice_to_a_cached_copy(wrapper: Any, path: str, tmp_path: pathlib.Path) -> None:
    wrapper.fs.pipe(path, b"old")
    cached_path = tmp_path / "cached"
    with DirFileSystem("/", wrapper, skip_instance_cache=True).transaction:
        for cached_content, content in ((b"old", b"1"), (b"old1", b"2")):
            cached_path.write_bytes(cached_content)  # fsspec 2022.11 deletes the copy after each upload.
            with LocalTempFile(wrapper, path, fn=str(cached_path), mode="ab") as file:
                file.write(content)
    assert wrapper.fs.cat(path) == b"old12"


@pytest.mark.parametrize("wrapper", ["filecache"], indirect=True)
def test_cached_append_after_a_staged_write_raises(wrapper: Any, path: str, tmp_path: pathlib.Path) -> None:
    wrapper.fs.pipe(path, b"old")
    (cached_path := tmp_path / "cached").write_bytes(b"old")
    with wrapper.transaction:
        wrapper.pipe(path, b"new")
        with pytest.raises(FileExistsError), LocalTempFile(wrapper, path, fn=str(cached_path), mode="ab") as file:
            file.write(b"+")
        with contextlib.suppress(FileExistsError, ValueError), wrapper.open(path, "ab") as file:
            file.write(b"+")
    assert wrapper.fs.cat(path) in (b"new", b"new+")  # fsspec 2025.3 appends to the copy that pipe wrote.
