"""Operations of fsspec on paths that earlier operations have changed."""

import concurrent.futures
import contextlib
import os
import pathlib
from typing import Any

import fsspec
import pytest
from support import run_command, write_file

from cowstore import Client, ConflictError, QuotaExceededError
from cowstore.filesystem import CowstoreFileSystem


@pytest.fixture
def filesystem(path: str) -> CowstoreFileSystem:
    """A file system with a shot that has symlinks to a library."""
    fsspec.register_implementation("cowstore", CowstoreFileSystem, clobber=True)
    filesystem = CowstoreFileSystem()
    filesystem.pipe({path + "/library/wood": b"approved", path + "/shot/scene": b"scene"})
    filesystem.client.symlink("../library/wood", path + "/shot/wood")
    filesystem.client.symlink("../library", path + "/shot/textures")
    return filesystem


def read_files(filesystem: CowstoreFileSystem, root: str) -> dict[str, bytes]:
    names = [name for name in filesystem.find(root) if not filesystem.islink(name)]
    return {name.removeprefix(root): filesystem.cat_file(name) for name in names}


def override_library(filesystem: CowstoreFileSystem, path: str) -> None:
    filesystem.rm([path + "/shot/wood", path + "/shot/textures"])
    filesystem.pipe({path + "/shot/wood": b"override", path + "/shot/textures/wood": b"override"})


OVERRIDDEN_SHOT = {"/scene": b"scene", "/wood": b"override", "/textures/wood": b"override"}


@pytest.mark.parametrize("is_transaction", [False, True])
def test_operations_see_earlier_ones(filesystem: CowstoreFileSystem, path: str, is_transaction: bool) -> None:
    context: Any = filesystem.transaction if is_transaction else contextlib.nullcontext()
    with context:
        filesystem.copy(path + "/shot", path + "/next", recursive=True)
        override_library(filesystem, path)
        filesystem.mv(path + "/shot", path + "/previous", recursive=True)
        filesystem.mv(path + "/next", path + "/shot", recursive=True)
        filesystem.pipe({path + "/shot/textures/oak": b"oak", path + "/shot/a.tmp": b""})
        filesystem.rm(path + "/shot/*.tmp")
    assert read_files(filesystem, path + "/library") == {"/wood": b"approved", "/oak": b"oak"}
    assert read_files(filesystem, path + "/previous") == OVERRIDDEN_SHOT
    assert read_files(filesystem, path + "/shot") == {"/scene": b"scene"}


def test_transaction_recreates_a_removed_directory(filesystem: CowstoreFileSystem, path: str) -> None:
    with filesystem.transaction:
        filesystem.rm(path + "/shot", recursive=True)
        filesystem.makedirs(path + "/shot", exist_ok=True)
        assert filesystem.exists(path + "/shot/scene")
    assert filesystem.ls(path + "/shot") == []


def test_recursive_copies_stay_in_their_destinations(
    filesystem: CowstoreFileSystem, path: str, tmp_path: pathlib.Path
) -> None:
    (tmp_path / "library").mkdir()
    for name in "/copy", "/upload":
        filesystem.copy(path + "/shot/", path + name + "/", recursive=True)
    filesystem.get(path + "/shot/", f"{tmp_path}/shot/", recursive=True)
    override_library(filesystem, path)
    filesystem.copy(path + "/shot/", path + "/copy/", recursive=True)
    filesystem.get(path + "/shot/", f"{tmp_path}/shot/", recursive=True)
    assert (filesystem.cat(path + "/library/wood"), list((tmp_path / "library").iterdir())) == (b"approved", [])
    assert read_files(filesystem, path + "/copy") == OVERRIDDEN_SHOT

    (tmp_path / "shot").rename(tmp_path / "upload")
    filesystem.put(f"{tmp_path}/upload", path + "/", recursive=True)
    assert read_files(filesystem, path + "/upload") == OVERRIDDEN_SHOT
    assert filesystem.cat(path + "/library/wood") == b"approved"


def test_block_cache_serves_the_current_version(
    filesystem: CowstoreFileSystem, path: str, tmp_path: pathlib.Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def read_cached(length: int) -> Any:
        with fsspec.open(f"blockcache::cowstore://{path}/cache", blockcache={"cache_storage": str(tmp_path)}) as file:
            return file.read(length)

    for value, size in enumerate([6 << 20, 11 << 20, 0, 100]):
        filesystem.pipe(path + "/cache", b"x" * size)
        read_cached(16)
        filesystem.pipe(path + "/cache", bytes([value]) * size)
        content = read_cached(-1)
        assert (content.count(value), len(content)) == (size, size)
    monkeypatch.delattr("cowstore._raw._RawFile._fill_buffer")
    assert read_cached(-1) == content


def test_other_thread_does_not_join_a_transaction(filesystem: CowstoreFileSystem, path: str) -> None:
    with concurrent.futures.ThreadPoolExecutor() as pool, filesystem.transaction:
        assert pool.submit(filesystem.cat, path + "/shot/scene").result() == b"scene"
        with pytest.raises(ValueError, match="another thread"):
            pool.submit(filesystem.pipe, path + "/frame", b"pixels").result()


def test_move_of_a_symlink_keeps_its_target(filesystem: CowstoreFileSystem, path: str) -> None:
    with pytest.raises(ValueError, match="its target"):
        filesystem.mv(path + "/shot/wood", path + "/library/wood")
    assert filesystem.cat(path + "/library/wood") == b"approved"


@pytest.mark.parametrize("mode", ["xb", "ab", "wb"])
def test_new_file_in_a_moved_directory_requires_absence(filesystem: CowstoreFileSystem, path: str, mode: str) -> None:
    with pytest.raises(ConflictError), filesystem.transaction:
        filesystem.mv(path + "/shot", path + "/moved", recursive=True)
        filesystem.open(path + "/moved/new", mode).close()
        filesystem.client.clone(path + "/shot/scene", path + "/shot/new")
    assert filesystem.cat(path + "/shot/new") == b"scene"


def test_put_of_a_downloaded_tree_keeps_its_directory_symlink(
    filesystem: CowstoreFileSystem, path: str, tmp_path: pathlib.Path
) -> None:
    filesystem.pipe_file(path + "/tree/first/file", b"content")
    filesystem.client.symlink("first", path + "/tree/latest")
    filesystem.get(path + "/tree", str(tmp_path / "tree"), recursive=True)
    filesystem.put(str(tmp_path / "tree"), path, recursive=True)
    assert filesystem.cat_file(path + "/tree/latest/file") == b"content"


@pytest.mark.parametrize("target", ["wood", "../shot/wood", "textures/../shot/wood"])
def test_move_of_a_symlink_keeps_an_intermediate_link(filesystem: CowstoreFileSystem, path: str, target: str) -> None:
    filesystem.client.symlink(target, path + "/shot/alias")
    with pytest.raises(ValueError, match="its target"):
        filesystem.mv(path + "/shot/alias", path + "/shot/wood")
    filesystem.mv(path + "/shot/wood", path + "/shot/alias")
    assert filesystem.cat(path + "/shot/alias") == b"approved"


@pytest.mark.parametrize("is_transaction", [False, True])
@pytest.mark.parametrize("name", ["wood", "textures/wood"])
def test_failed_put_keeps_a_symlink(
    filesystem: CowstoreFileSystem, path: str, tmp_path: pathlib.Path, name: str, is_transaction: bool
) -> None:
    context: Any = filesystem.transaction if is_transaction else contextlib.nullcontext()
    with context, pytest.raises(FileNotFoundError):
        filesystem.put_file(f"{tmp_path}/absent", f"{path}/shot/{name}", destination_root=path)
    assert filesystem.cat(f"{path}/shot/{name}") == b"approved"


def test_refused_put_keeps_a_symlink(filesystem: CowstoreFileSystem, path: str, tmp_path: pathlib.Path) -> None:
    (tmp_path / "shot").mkdir()
    (tmp_path / "shot/wood").write_bytes(bytes(1000))
    run_command(os.environ["COWSTORE_BINARY"], "quota", "set", path, "100")
    with pytest.raises(QuotaExceededError):
        filesystem.put(f"{tmp_path}/shot", path, recursive=True)
    assert filesystem.cat(path + "/shot/wood") == b"approved"


def test_copy_replaces_the_symlink_that_leads_to_its_sources(filesystem: CowstoreFileSystem, path: str) -> None:
    filesystem.pipe(path + "/library/textures/oak", b"oak")
    filesystem.copy(path + "/shot/textures/*", path + "/shot/", recursive=True)
    expected = {"/scene": b"scene", "/textures/oak": b"oak", "/wood": b"approved"}
    assert read_files(filesystem, path + "/shot") == expected


def test_transaction_writes_below_a_restored_directory(filesystem: CowstoreFileSystem, path: str) -> None:
    filesystem.pipe(path + "/shot/takes/first", b"first")
    filesystem.rm(path + "/shot", recursive=True)
    with filesystem.transaction as transaction:
        transaction.restore(path + "/shot", recursive=True)
        filesystem.mv(path + "/library/wood", path + "/shot/moved")
        filesystem.makedirs(path + "/shot/takes", exist_ok=True)
        filesystem.pipe({path + "/shot/takes/second": b"second", path + "/shot/scene": b"new"})
        for name, mode in ("wood", "wb"), ("textures/oak", "wb"), ("takes/first", "ab"):
            with pytest.raises(ValueError, match="restore"):
                filesystem.open(f"{path}/shot/{name}", mode)
    expected = {"/moved": b"approved", "/scene": b"new", "/takes/first": b"first", "/takes/second": b"second"}
    assert read_files(filesystem, path + "/shot") == expected


def test_exclusive_write_does_not_replace_a_restored_file(filesystem: CowstoreFileSystem, path: str) -> None:
    filesystem.rm(path + "/shot", recursive=True)
    with pytest.raises(ConflictError), filesystem.transaction as transaction:
        transaction.restore(path + "/shot", recursive=True)
        filesystem.pipe_file(path + "/shot/scene", b"new", mode="create")


@pytest.mark.parametrize("mode", ["wb", "ab", "r+b"])
@pytest.mark.parametrize("has_other_writer", [False, True])
def test_existing_file_below_a_restore_keeps_its_precondition(
    filesystem: CowstoreFileSystem, path: str, mode: str, has_other_writer: bool
) -> None:
    filesystem.rm(path + "/shot", recursive=True)
    filesystem.pipe(path + "/shot/notes", b"base")
    context: Any = pytest.raises(ConflictError) if has_other_writer else contextlib.nullcontext()
    with context, filesystem.transaction as transaction:
        transaction.restore(path + "/shot", recursive=True)
        with filesystem.open(path + "/shot/notes", mode) as file:
            file.write(b"1")
        if has_other_writer:
            write_file(filesystem.client, path + "/shot/notes", b"other")
    expected = b"other" if has_other_writer else {"wb": b"1", "ab": b"base1", "r+b": b"1ase"}[mode]
    assert filesystem.cat(path + "/shot/notes") == expected


@pytest.mark.parametrize("has_other_writer", [False, True])
def test_write_of_a_file_that_a_restore_omits(
    filesystem: CowstoreFileSystem, path: str, has_other_writer: bool
) -> None:
    with Client() as other:
        other.remove(path + "/shot/scene")  # A restore does not undo another client's deletion.
    filesystem.rm(path + "/shot", recursive=True)
    context: Any = pytest.raises(ConflictError) if has_other_writer else contextlib.nullcontext()
    with context, filesystem.transaction as transaction:
        transaction.restore(path + "/shot", recursive=True)
        filesystem.pipe(path + "/shot/scene", b"new")
        if has_other_writer:
            write_file(filesystem.client, path + "/shot/scene", b"other")
    assert filesystem.cat(path + "/shot/scene") == (b"other" if has_other_writer else b"new")


@pytest.mark.parametrize("is_deleted", [False, True])
def test_transaction_replaces_a_file_that_it_has_restored(
    filesystem: CowstoreFileSystem, path: str, is_deleted: bool
) -> None:
    filesystem.pipe(path + "/shot/scene", b"second")
    if is_deleted:
        filesystem.rm(path + "/shot/scene")
    with filesystem.transaction as transaction:
        transaction.restore(path + "/shot/scene")
        with pytest.raises(ValueError):
            filesystem.open(path + "/shot/scene", "ab")
        filesystem.pipe(path + "/shot/scene", b"new")
    assert filesystem.cat(path + "/shot/scene") == b"new"


@pytest.mark.parametrize("has_other_writer", [False, True])
def test_file_below_a_moved_directory_keeps_its_precondition(
    filesystem: CowstoreFileSystem, path: str, has_other_writer: bool
) -> None:
    context: Any = pytest.raises(ConflictError) if has_other_writer else contextlib.nullcontext()
    with context, filesystem.transaction:
        filesystem.mv(path + "/shot", path + "/moved", recursive=True)
        filesystem.pipe(path + "/moved/scene", b"new")
        if has_other_writer:
            write_file(filesystem.client, path + "/shot/scene", b"other")
    name, expected = ("/shot/scene", b"other") if has_other_writer else ("/moved/scene", b"new")
    assert filesystem.cat(path + name) == expected


@pytest.mark.parametrize("name", ["scene", "shot/scene"])
def test_failed_get_keeps_a_local_symlink(
    filesystem: CowstoreFileSystem, path: str, tmp_path: pathlib.Path, name: str
) -> None:
    link, destination = tmp_path / name.split("/")[0], tmp_path / name
    link.symlink_to("target")

    def interrupt(*_: Any, **__: Any) -> None:
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        callback = fsspec.Callback(hooks={"interrupt": interrupt})
        filesystem.get_file(path + "/shot/scene", str(destination), callback, destination_root=str(tmp_path))
    assert os.readlink(link) == "target"
    assert list(tmp_path.iterdir()) == [link]

    filesystem.get_file(path + "/shot/scene", str(destination), destination_root=str(tmp_path))
    assert destination.read_bytes() == b"scene"
    assert list(tmp_path.iterdir()) == [link] and not link.is_symlink()


def test_second_write_of_a_file_that_a_restore_omits(filesystem: CowstoreFileSystem, path: str) -> None:
    with Client() as other:
        other.remove(path + "/shot/scene")
    filesystem.rm(path + "/shot", recursive=True)
    with filesystem.transaction as transaction:
        transaction.restore(path + "/shot", recursive=True)
        filesystem.pipe(path + "/shot/scene", b"first")
        filesystem.rm(path + "/shot/scene")
        filesystem.pipe(path + "/shot/scene", b"second")
    assert filesystem.cat(path + "/shot/scene") == b"second"


@pytest.mark.parametrize("names", [["new"], ["old"], ["new", "old"], ["new", "scene"], ["old", "scene"]], ids="-".join)
@pytest.mark.parametrize("has_other_writer", [False, True])
def test_moved_file_keeps_its_precondition(
    filesystem: CowstoreFileSystem, path: str, names: list[str], has_other_writer: bool
) -> None:
    filesystem.pipe(path + "/shot/old", b"old")
    paths = [f"{path}/shot/{name}" for name in ["scene", *names]]
    context: Any = pytest.raises(ConflictError) if has_other_writer else contextlib.nullcontext()
    with context, filesystem.transaction:
        filesystem.pipe(path + "/unrelated", b"")
        for source, destination in zip(paths, paths[1:]):
            filesystem.mv(source, destination)
        filesystem.pipe(paths[-1], b"new")
        if has_other_writer:
            write_file(filesystem.client, paths[0], b"other")
    name, expected = (paths[0], b"other") if has_other_writer else (paths[-1], b"new")
    assert filesystem.cat(name) == expected


def test_save_as_cancels_the_precondition_of_a_moved_file(filesystem: CowstoreFileSystem, path: str) -> None:
    with filesystem.transaction as transaction:
        filesystem.mv(path + "/shot/scene", path + "/moved")
        file = filesystem.open(path + "/moved", "wb")
        file.write(b"new")
        write_file(filesystem.client, path + "/shot/scene", b"other")
        with pytest.raises(ConflictError):
            transaction.commit()
        file.save_as(path + "/copy")
    assert [filesystem.cat(path + name) for name in ("/moved", "/copy")] == [b"other", b"new"]
