"""Unix owners, and the studio's mount point in the targets of symlinks."""

import os
import pathlib

import pytest
from support import write_file

from cowstore import Client
from cowstore.filesystem import CowstoreFileSystem


def test_new_file_gets_the_ids_of_its_directory(client: Client, path: str) -> None:
    write_file(client, path + "/earlier", b"")
    client.set_attributes(path, uid=0, gid=3000)
    write_file(client, path + "/later", b"")
    assert [(entry.uid, entry.gid) for entry in client.list_directory(path)] == [(None, None), (0, 3000)]
    with pytest.raises(ValueError, match="uid=-1"):
        client.set_attributes(path, uid=-1)


def test_symlink_through_the_mount_point(path: str, tmp_path: pathlib.Path) -> None:
    config = tmp_path / "artist.toml"
    config.write_text('mount_point = "/studio"\n' + pathlib.Path(os.environ["COWSTORE_CONFIG"]).read_text())
    filesystem = CowstoreFileSystem(config=config)
    filesystem.client.mkdir(path + "/assets")
    filesystem.client.symlink("/studio" + path + "/assets", path + "/link")
    with filesystem.transaction:
        filesystem.pipe_file(path + "/link/file", b"texture")
    assert filesystem.cat_file(path + "/link/file") == filesystem.cat_file(path + "/assets/file") == b"texture"
