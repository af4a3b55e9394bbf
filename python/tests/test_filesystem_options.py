"""Patterns, options and failures of fsspec's calls."""

import contextlib
import gc
import io
import os
import pathlib
import pickle
import uuid
import zipfile
from typing import Any

import fsspec
import pytest
from support import run_command

from cowstore import ConflictError, IsDirectoryError
from cowstore.filesystem import CowstoreFileSystem


@pytest.fixture
def filesystem() -> CowstoreFileSystem:
    fsspec.register_implementation("cowstore", CowstoreFileSystem, clobber=True)
    return CowstoreFileSystem()


def raise_error(*_: Any, **__: Any) -> None:
    raise RuntimeError


@pytest.mark.parametrize("name", ["existing", "absent"])
def test_failed_get_changes_no_local_file(
    filesystem: CowstoreFileSystem, path: str, tmp_path: pathlib.Path, name: str
) -> None:
    filesystem.pipe(path, b"new")
    existing = tmp_path / "existing"
    existing.write_bytes(b"old")
    existing.chmod(0o600)
    with pytest.raises(RuntimeError):
        filesystem.get_file(path, str(tmp_path / name), fsspec.Callback(hooks={"fail": raise_error}))
    assert [(entry, entry.read_bytes()) for entry in tmp_path.iterdir()] == [(existing, b"old")]
    filesystem.get_file(path, str(existing))
    assert (existing.read_bytes(), existing.stat().st_mode & 0o777) == (b"new", 0o600)


def test_copied_symlink_does_not_replace_its_target(filesystem: CowstoreFileSystem, path: str) -> None:
    filesystem.pipe({path + "/published/wood": b"texture", path + "/work/scene": b""})
    filesystem.client.symlink(path + "/published/wood", path + "/work/wood")
    with pytest.raises(ValueError, match="its target"):
        filesystem.copy(path + "/work/", path + "/published/", recursive=True)
    assert filesystem.cat(path + "/published/wood") == b"texture"


def test_exit_stack_commits_nothing_after_a_failed_exit(filesystem: CowstoreFileSystem, path: str) -> None:
    with pytest.raises(RuntimeError), contextlib.ExitStack() as stack:
        stack.enter_context(fsspec.open("cowstore://" + path, "w")).write("header")
        stack.callback(raise_error)
    assert not filesystem.exists(path)


def test_existing_name_is_no_pattern(filesystem: CowstoreFileSystem, path: str) -> None:
    filesystem.pipe({path + "/take[1]": b"named", path + "/take1": b"", path + "/take2": b""})
    assert filesystem.cat(path + "/take[1]") == b"named"
    filesystem.mv(path + "/take[1]", path + "/take[2]")
    filesystem.rm(path + "/take[2]")
    assert filesystem.find(path) == [path + "/take1", path + "/take2"]


def test_maxdepth_limits_a_recursive_pattern(filesystem: CowstoreFileSystem, path: str) -> None:
    filesystem.pipe({path + name: b"" for name in ("/a/1.exr", "/a/1.usd", "/a/b/2.exr", "/a/b/2.usd")})
    filesystem.rm(path + "/**/*.exr", maxdepth=2)
    filesystem.mv(path + "/**/*.usd", path + "-moved", maxdepth=2)
    assert filesystem.find(path) == [path + "/a/b/2.exr", path + "/a/b/2.usd"]


def test_copy_and_move_apply_version_options(filesystem: CowstoreFileSystem, path: str) -> None:
    scene, draft = path + "/scene", path + "/draft"
    filesystem.pipe({scene: b"base", draft: b"mine"})
    base_version = filesystem.info(scene)["version"]
    filesystem.pipe(scene, b"theirs")
    for method in "copy", "mv":
        with pytest.raises(ConflictError):
            getattr(filesystem, method)(draft, scene, if_version=base_version)
    filesystem.copy(scene, draft, version=base_version)
    filesystem.mv(draft, scene, if_version=filesystem.info(scene)["version"])
    assert filesystem.cat(scene) == b"base"


def test_file_system_pickled_in_a_transaction_only_reads(filesystem: CowstoreFileSystem, path: str) -> None:
    with filesystem.transaction:
        copied = pickle.loads(pickle.dumps(pickle.loads(pickle.dumps(filesystem))))
        assert not copied.exists(path)
        with pytest.raises(ValueError, match="pickled"):
            copied.pipe(path, b"")
    pickle.loads(pickle.dumps(filesystem)).pipe(path, b"")


def test_transaction_replaces_a_directory_by_a_file(filesystem: CowstoreFileSystem, path: str) -> None:
    filesystem.pipe({path + "/table/part": b"", path + "/other/part": b""})
    with filesystem.transaction:
        filesystem.rm([path + "/table", path + "/other"], recursive=True)
        for content in b"first", b"second":
            filesystem.pipe(path + "/table", content)
        filesystem.mkdir(path + "/other")
        with pytest.raises(IsDirectoryError):
            filesystem.pipe(path + "/other", b"")
    assert filesystem.cat(path + "/table") == b"second"


@pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("is_closed", [True, False])
def test_zip_file_system_commits_only_by_close(filesystem: CowstoreFileSystem, path: str, is_closed: bool) -> None:
    archive = fsspec.filesystem("zip", fo="cowstore://" + path, mode="w")
    with archive.open("scene", "wb") as file:
        file.write(b"scene")
    if is_closed:
        archive.close()
    del archive, file
    gc.collect()
    assert filesystem.exists(path) == is_closed


def test_recursive_copy_reports_a_vanished_source(
    filesystem: CowstoreFileSystem, path: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    filesystem.pipe(path + "/show/scene", b"")
    monkeypatch.setattr(filesystem, "_copy_directory", lambda *_: filesystem.client.remove(path + "/show/scene"))
    with pytest.raises(FileNotFoundError):
        filesystem.copy(path + "/show", path + "/backup", recursive=True)


def test_recursive_copy_overwrites_no_pending_source(filesystem: CowstoreFileSystem, path: str) -> None:
    filesystem.pipe({path + "/a/f": b"inner", path + "/a/a/f": b"deep"})
    with pytest.raises(ValueError, match="another source"):
        filesystem.copy(path + "/a/", path + "/", recursive=True)
    assert filesystem.cat(path + "/a/f") == b"inner"


def test_chained_zip_url_in_a_transaction_is_complete(filesystem: CowstoreFileSystem, path: str) -> None:
    def write_member() -> None:
        with fsspec.open("zip://member::cowstore://" + path, "wb", zip={"mode": "w"}) as file:
            file.write(b"content")

    with filesystem.transaction:
        write_member()
    assert zipfile.ZipFile(io.BytesIO(filesystem.cat(path))).read("member") == b"content"


def test_get_keeps_the_inode_of_an_existing_file(
    filesystem: CowstoreFileSystem, path: str, tmp_path: pathlib.Path
) -> None:
    filesystem.pipe(path, b"new")
    with open(tmp_path / "local", "w+b") as local:
        filesystem.get(path, local.name)
        assert local.read() == b"new"


def test_pattern_may_be_longer_than_a_name(filesystem: CowstoreFileSystem, path: str) -> None:
    filesystem.pipe(f"{path}/{'a' * 40}", b"")
    assert len(filesystem.cat(f"{path}/{'[0-9a-f]' * 40}")) == 1


def test_pattern_needs_no_grant_of_its_own(filesystem: CowstoreFileSystem, path: str, tmp_path: pathlib.Path) -> None:
    filesystem.pipe(path + "/comet/notes", b"notes")
    config = str(tmp_path / "user.toml")
    run_command(os.environ["COWSTORE_BINARY"], "user", "add", "pattern-user", "--output", config)
    run_command(os.environ["COWSTORE_BINARY"], "grant", "pattern-user", "read", path + "/comet")
    assert CowstoreFileSystem(config).cat(path + "/*/notes") == {path + "/comet/notes": b"notes"}


@pytest.mark.parametrize("member_count", [1, 3])
def test_chained_zip_url_commits_with_its_last_member(
    filesystem: CowstoreFileSystem, path: str, member_count: int
) -> None:
    url, options = "::cowstore://" + path, {"mode": "wt", "zip": {"mode": "w"}}
    if member_count == 1:
        members = [fsspec.open("zip://0" + url, **options)]
    else:
        members = fsspec.open_files("zip://*" + url, num=member_count, **options)
    for member in members:
        assert not filesystem.exists(path)
        with member as file:
            file.write("content")
    archive = zipfile.ZipFile(io.BytesIO(filesystem.cat(path)))
    assert [archive.read(name) for name in archive.namelist()] == [b"content"] * member_count


@pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("mode", ["wb", "wt"])
def test_unfinished_zip_member_commits_nothing(filesystem: CowstoreFileSystem, path: str, mode: str) -> None:
    url = "zip://member::cowstore://" + path
    with pytest.raises(KeyError), fsspec.open(url, mode, zip={"mode": "w"}):
        raise KeyError
    fsspec.open(url, mode, zip={"mode": "w"}).open()
    gc.collect()
    assert not filesystem.exists(path)


def test_filecache_reader_keeps_its_version(filesystem: CowstoreFileSystem, path: str, tmp_path: pathlib.Path) -> None:
    cache = fsspec.filesystem("filecache", fs=filesystem, check_files=True, cache_storage=str(tmp_path))
    filesystem.pipe(path, b"old")
    with cache.open(path) as first_reader:
        filesystem.pipe(path, b"new")
        with cache.open(path) as second_reader:
            assert (first_reader.read(), second_reader.read()) == (b"old", b"new")


def connect_with_write_grant(path: str, config_directory: pathlib.Path) -> CowstoreFileSystem:
    user, config = f"user-{uuid.uuid4().hex[:8]}", str(config_directory / "user.toml")
    run_command(os.environ["COWSTORE_BINARY"], "user", "add", user, "--output", config)
    run_command(os.environ["COWSTORE_BINARY"], "grant", user, "write", path)
    return CowstoreFileSystem(config)


def test_recursive_copy_needs_no_grant_on_a_symlink_target(
    filesystem: CowstoreFileSystem, path: str, tmp_path: pathlib.Path
) -> None:
    filesystem.client.symlink("/usr/bin/python3", path + "/tools/python")
    connect_with_write_grant(path, tmp_path).copy(path + "/tools", path + "/copy", recursive=True)
    assert filesystem.client.stat(path + "/copy/python").symlink_target == "/usr/bin/python3"


def test_unreadable_name_is_no_pattern_for_rm_or_mv(
    filesystem: CowstoreFileSystem, path: str, tmp_path: pathlib.Path
) -> None:
    filesystem.pipe({path + "/take1/scene": b"", path + "/take[1]/scene": b""})
    restricted = connect_with_write_grant(path + "/take1", tmp_path)
    with pytest.raises(PermissionError):
        restricted.rm(path + "/take[1]/scene")
    with pytest.raises(PermissionError):
        restricted.mv(path + "/take[1]/scene", path + "/take1/moved")
    assert filesystem.exists(path + "/take1/scene")
    restricted.rm(path + "/take*/scene")
    assert filesystem.find(path) == [path + "/take[1]/scene"]
