"""A transaction that can describe the namespace as its staged operations will leave it."""

import contextlib
import dataclasses
import errno
import os
import posixpath
import threading
import uuid
from collections.abc import Callable, Iterator
from typing import Any, Literal

from ._client import Client
from ._commit import PendingCommit
from ._errors import (
    AlreadyExistsError,
    ConflictError,
    InvalidArgumentError,
    IsDirectoryError,
    NotDirectoryError,
    NotFoundError,
    PermissionDeniedError,
)
from ._files import BinaryWriter, parse_mode
from ._info import FileInfo, StrPath
from ._transaction import Transaction

_MAX_SYMLINK_COUNT = 40


def _build_info(entry_type: Literal["file", "directory", "symlink"], symlink_target: str = "") -> FileInfo:
    return FileInfo("", entry_type, 0, 0, 0, 0, owner="", author="", symlink_target=symlink_target, block_size=0)


def _split_path(path: StrPath) -> list[str]:
    return [name for name in os.fspath(path).split("/") if name not in ("", ".")]


def _normalize_path(path: StrPath) -> str:
    return "/" + "/".join(_split_path(path))


class UnknownEntryError(ValueError):
    """Only the commit decides whether a staged restore brings back an entry."""


def _build_unknown_entry_error(path: str) -> UnknownEntryError:
    return UnknownEntryError(f"{path!r} depends on a restore of this transaction: commit that first")


def _find_entry(stat: Callable[[str], FileInfo], path: str) -> FileInfo | None:
    with contextlib.suppress(NotFoundError, NotDirectoryError, PermissionDeniedError):
        return stat(path)
    return None


def _require_directory(stat: Callable[[str], FileInfo], path: str) -> None:
    if stat(path).type != "directory":
        raise NotDirectoryError(errno.ENOTDIR, f"{path!r} is not a directory")


def trace_symlinks(
    client: Client, stat: Callable[[str], FileInfo], path: str, follow_last: bool = True
) -> Iterator[str]:
    """Yield each symlink that the resolution of `path` follows, and then the resolved path."""
    resolved, remaining, symlink_count = "/", _split_path(path), 0
    if ".." in remaining:
        raise InvalidArgumentError(errno.EINVAL, f'path {path!r} contains "..": name the directory itself')
    while remaining:
        name = remaining.pop(0)
        if name in ("", ".", ".."):
            _require_directory(stat, resolved)
            resolved = posixpath.dirname(resolved) if name == ".." else resolved
            continue
        child = posixpath.join(resolved, name)
        entry = _find_entry(stat, child) if remaining or follow_last else None
        if entry is None or entry.type != "symlink":
            resolved = child
            continue
        symlink_count += 1
        if symlink_count > _MAX_SYMLINK_COUNT:
            raise InvalidArgumentError(errno.E2BIG, f"{path!r} has over {_MAX_SYMLINK_COUNT} levels of symlinks")
        yield child
        resolved = "/" if entry.symlink_target.startswith("/") else resolved
        remaining = client._call_method("trim_mount_point", source=entry.symlink_target).split("/") + remaining
    yield resolved


@dataclasses.dataclass
class _Node:
    """A path after the staged operations. Without `info` and `origin`, it is absent."""

    info: FileInfo | None = None  # Set for a staged entry.
    origin: str | None = None  # The committed path that supplies whatever is not staged.
    children: dict[str, "_Node"] = dataclasses.field(default_factory=dict)
    is_restored: bool = False  # Only the catalog knows what a restore brings back.
    is_target: bool = False  # A rename, copy or restore has named this path, and may give it a new version.

    def get_child(self, name: str) -> "_Node":
        origin = self.origin and posixpath.join(self.origin, name)
        return self.children.get(name) or _Node(origin=origin, is_restored=self.is_restored)

    def copy_as_restored(self) -> "_Node":
        children = {name: child.copy_as_restored() for name, child in self.children.items()}
        return dataclasses.replace(self, children=children, is_restored=True)


class PlanningTransaction(Transaction):
    """Its stat, list_directory and resolve_symlinks are those of Client, but see the staged operations."""

    def __init__(self, client: Client) -> None:
        super().__init__(PendingCommit(client._launcher.get_bridge()))
        self.thread = threading.current_thread()
        self._client = client
        self._root = _Node(_build_info("directory"), "/")
        # For a file whose path a restore may bring back: the versions left to try as its precondition. 0 is absence.
        self._alternative_versions: list[tuple[BinaryWriter, int]] = []

    def _find_node(self, path: StrPath) -> _Node:
        node = self._root
        for name in _split_path(path):
            node = node.get_child(name)
        return node

    def has_changed(self, path: str) -> bool:
        return self._find_node(path).origin != _normalize_path(path)

    def _set_node(self, path: StrPath, node: _Node) -> None:
        parent, names = self._root, _split_path(path)
        for name in names[:-1]:
            parent = parent.children.setdefault(name, parent.get_child(name))
            parent.info = _build_info("directory")
        if names:
            parent.children[names[-1]] = node

    def _apply_operation(self, method: str, **arguments: Any) -> None:
        super()._apply_operation(method, **arguments)
        path, source = arguments["path"], arguments.get("source", "")
        if method == "rename":
            moved = self._find_node(source)
            self._set_node(source, _Node())
            self._set_node(path, dataclasses.replace(moved, is_target=True))
        elif method == "copy":
            copied = _Node(_build_info("file")) if arguments["version"] else self._find_node(source)
            self._set_node(path, dataclasses.replace(copied, is_target=True))
        elif method == "remove":
            self._set_node(path, _Node())
        elif method == "mkdir":
            self._set_node(path, dataclasses.replace(self._find_node(path), info=_build_info("directory")))
        elif method == "symlink":
            self._set_node(path, _Node(_build_info("symlink", os.fspath(source))))
        elif method == "restore":
            self._set_node(path, dataclasses.replace(self._find_node(path).copy_as_restored(), is_target=True))

    def open(self, path: StrPath, mode: Any, **options: Any) -> Any:
        """Like Transaction.open, but replace a path that an earlier operation has changed."""
        node, path = self._find_node(path), os.fspath(path)
        may_be_restored = node.is_restored and (node.is_target or node.origin and self._list_restorable_entries(path))
        may_have_new_version = node.is_target and parse_mode(mode) == "w"
        if may_be_restored or may_have_new_version or node.origin != _normalize_path(path):
            file = self._open_changed_path(path, mode, **options)
        else:
            file = super().open(path, mode, **options)
        self._set_node(path, _Node(_build_info("file")))
        return file

    def _open_changed_path(self, path: str, mode: Any, **options: Any) -> Any:
        access = parse_mode(mode)
        try:
            exists = _find_entry(self.stat, path) is not None
        except UnknownEntryError:
            if access not in ("w", "x"):
                raise
            exists = access == "w"  # Mode w accepts either state, and the commit checks mode x.
        if access == "x" and exists:
            raise AlreadyExistsError(errno.EEXIST, f"an earlier operation of this transaction has created {path!r}")
        if access == "r+" or (access == "a" and exists):
            raise ValueError(f"mode={mode!r} cannot open {path!r}, which this transaction has already changed")
        versions, has_default_precondition = [], not (options.get("force") or options.get("if_version"))
        if has_default_precondition:
            versions = self._list_possible_versions(path) if exists else [0]
        options["force"] = not options.get("if_version")
        file = self._open_replacement(path, mode.replace("x", "w").replace("a", "w"), **options)
        writer = file if "b" in mode else file.buffer
        if versions:
            # Unlike the options of open, this leaves the check to the commit.
            writer._writer.save_as(path, if_version=versions[0])
            self._alternative_versions += [(writer, version) for version in versions[1:]]
        elif has_default_precondition:
            writer._writer.require_renamed_version()
        return file

    def _open_replacement(self, path: str, mode: Any, **options: Any) -> Any:
        try:
            return super().open(path, mode, **options)
        except IsDirectoryError:
            if (entry := _find_entry(self.stat, path)) and entry.type == "directory":
                raise
        # The directory is gone by then, and cannot be a base. The file starts without one, under an absent name.
        file = super().open(posixpath.join(path, uuid.uuid4().hex), mode, **options)
        (file if "b" in mode else file.buffer)._writer.save_as(path, force=True)
        return file

    def _list_possible_versions(self, path: str) -> list[int]:
        """Return the versions that `path` can have unless another commit changes it, the likeliest first.

        0 stands for absence. The result is empty if a staged operation writes the path itself.
        """
        node = self._find_node(path)
        if node.origin is None or node.info or node.is_target:
            return []
        versions = [entry.version for entry in self._list_restorable_entries(path)]
        return [versions[0], 0, *versions[1:]] if versions else [self.stat(path).version]

    def commit(self) -> list[FileInfo]:
        while True:
            try:
                return super().commit()
            except ConflictError as conflict:
                if conflict.current or not self._select_alternative_version(conflict.path):
                    raise

    def _select_alternative_version(self, path: str) -> bool:
        """Give the first file at `path` that has another possible precondition the next one."""
        for index, (writer, version) in enumerate(self._alternative_versions):
            if _normalize_path(writer._writer.name) == path:
                del self._alternative_versions[index]
                writer._writer.save_as(path, if_version=version)
                return True
        return False

    def open_clone(self, source: StrPath, path: StrPath, **options: Any) -> BinaryWriter:
        file = super().open_clone(source, path, **options)
        self._set_node(path, _Node(_build_info("file")))
        return file

    def stat(self, path: str, *, version: int | None = None) -> FileInfo:
        node = self._find_node(path)
        if self._list_restorable_entries(path):
            raise _build_unknown_entry_error(path)
        info = node.info or (self._client.stat(node.origin, version=version) if node.origin else None)
        if info is None:
            raise NotFoundError(errno.ENOENT, f"{path!r} does not exist after this transaction's earlier operations")
        return dataclasses.replace(info, path=_normalize_path(path))

    def _list_restorable_entries(self, path: str) -> list[FileInfo]:
        """Return the deleted entries that a staged restore may bring back at `path`. It replaces no existing one."""
        node = self._find_node(path)
        if not node.is_restored or node.info:
            return []
        if node.origin is None:
            raise _build_unknown_entry_error(path)
        with contextlib.suppress(NotFoundError, NotDirectoryError):
            if _find_entry(self._client.stat, node.origin) is None:
                return self._client.list_history(node.origin)
        return []

    def _stat_component(self, path: str) -> FileInfo:
        """Like stat, but assume that a restore brings back an entry, if no symlink depends on that."""
        entries = self._list_restorable_entries(path)
        return entries[0] if entries and all(entry.type != "symlink" for entry in entries) else self.stat(path)

    def list_directory(self, path: str) -> list[FileInfo]:
        _require_directory(self.stat, path)
        node = self._find_node(path)
        if node.is_restored:
            raise _build_unknown_entry_error(path)
        entries: dict[str, FileInfo | None] = {}
        if node.origin:
            with contextlib.suppress(NotFoundError):
                entries = {posixpath.basename(entry.path): entry for entry in self._client.list_directory(node.origin)}
        entries |= {name: _find_entry(self.stat, posixpath.join(path, name)) for name in node.children}
        listed = sorted(entries.items())
        return [dataclasses.replace(entry, path=posixpath.join(path, name)) for name, entry in listed if entry]

    def resolve_symlinks(self, path: str, *, follow_last: bool = True) -> str:
        return list(trace_symlinks(self._client, self._stat_component, path, follow_last))[-1]
