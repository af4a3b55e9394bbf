"""The differences from a local file system that docs/guide/mount.md and docs/guide/locks.md list.

The local file system supplies every expected result. This model only tells which results the guides leave open.
"""

import os
from dataclasses import dataclass, field

import calls


@dataclass(eq=False)
class File:
    """An inode of the local file system, which local_descriptor keeps from being reused."""

    local_descriptor: int
    handles: list = field(default_factory=list)
    # "Other machines see a file only as it was at a commit": the index of the mount that may have uncommitted changes.
    dirty_mount: int | None = None
    # "A new file reaches other machines with the commit".
    is_new: bool = False
    # Writes to a file that another machine has removed go to a conflict name.
    removing_mount: int | None = None
    # A rename is a conflict "if this mount created the source and another machine has committed the target since".
    creating_mount: int | None = None
    changing_mounts: set = field(default_factory=set)
    # "Linux reports the last close after it has returned", so the locks of a closed handle may still be held.
    may_have_closed_locks: bool = False

    def read_content(self):
        return calls.read_content(self.local_descriptor)

    def is_dirty_elsewhere(self, mount_index):
        return self.dirty_mount not in (None, mount_index)

    def is_hidden_from(self, mount_index):
        return self.is_new and self.is_dirty_elsewhere(mount_index)

    def may_conflict_with(self, replaced, mount_index):
        return self.creating_mount == mount_index and bool(replaced.changing_mounts - {mount_index})

    def list_writers(self, mount_index):
        return [handle for handle in self.handles if handle.mount_index == mount_index and handle.is_writer]

    def record_commit(self, mount_index):
        if self.dirty_mount == mount_index and self.removing_mount is None:
            self.dirty_mount, self.is_new = None, False


class Handle:
    """An open file description of a regular file."""

    def __init__(self, file, opener, flags):
        self.file, self.opener, self.flags, self.mount_index = file, opener, flags, opener.mount_index
        self.is_writer = flags & os.O_ACCMODE != os.O_RDONLY
        self.is_reader = flags & os.O_ACCMODE != os.O_WRONLY
        self.uses_locks = self.has_handle_locks = False
        # A current handle sees the local file's content, and can write without a conflict.
        self.is_current = not file.is_dirty_elsewhere(self.mount_index)
        writers = file.list_writers(self.mount_index)
        # Handles with one sharing_group see "the shared uncommitted content". "Writers here that opened earlier" than
        # another machine's commit have another, even after a lock has made them current.
        groups = {writer.sharing_group for writer in writers}
        self.sharing_group = groups.pop() if len(groups) == 1 and all(w.is_current for w in writers) else object()
        # "Opened read-only, while no writer on this mount has the file open: one version, until it is closed."
        self.kept_content = file.read_content() if self.is_current and not self.is_writer and not writers else None
        file.handles.append(self)

    def can_write(self):
        return self.is_writer and self.is_current and self.file.removing_mount in (None, self.mount_index)

    def can_lock(self):
        """A lock fails with ESTALE if it would move a read-only handle that has taken none."""
        return not any(
            other is not self
            and other.mount_index == self.mount_index
            and not (other.is_writer or other.uses_locks or other.is_current)
            for other in self.file.handles
        )

    def record_write(self):
        self.file.dirty_mount = self.mount_index
        self.file.changing_mounts.add(self.mount_index)
        for other in self.file.handles:
            other.is_current &= other.sharing_group is self.sharing_group

    def record_lock(self, kind, is_granted):
        """Taking a lock moves that descriptor to the newest version."""
        self.uses_locks, self.kept_content = True, None
        self.has_handle_locks |= is_granted and kind != "posix"
        self.is_current |= is_granted and self.file.removing_mount is None and self.file.dirty_mount is None

    def record_close(self):
        self.file.handles.remove(self)
        self.file.may_have_closed_locks |= self.has_handle_locks


class FileTable:
    """The regular files of the local directory, by inode number."""

    def __init__(self):
        self.files = {}

    def find_file(self, local_path):
        if not os.path.isfile(local_path):
            return None
        inode_number = os.stat(local_path).st_ino
        if inode_number not in self.files:
            self.files[inode_number] = File(os.open(local_path, os.O_RDONLY))
        return self.files[inode_number]

    def list_hidden_names(self, local_path, mount_index):
        names = os.listdir(local_path) if os.path.isdir(local_path) else []
        files = {name: self.find_file(f"{local_path}/{name}") for name in names}
        return {name for name, file in files.items() if file and file.is_hidden_from(mount_index)}

    def close(self):
        for file in self.files.values():
            os.close(file.local_descriptor)
