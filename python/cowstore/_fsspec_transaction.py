"""A transaction that can describe the namespace as its staged operations will leave it."""

import contextlib
import dataclasses
import errno
import os
import posixpath
import threading
from typing import Any, Literal

from ._client import Client
from ._commit import PendingCommit
from ._errors import AlreadyExistsError, InvalidArgumentError, NotDirectoryError, NotFoundError, PermissionDeniedError
from ._files import BinaryWriter, parse_mode
from ._info import FileInfo, StrPath
from ._transaction import Transaction

_MAX_SYMLINK_COUNT = 40


def _build_info(entry_type: Literal["file", "directory", "symlink"], symlink_target: str = "") -> FileInfo:
    return FileInfo("", entry_type, 0, 0, 0, 0, owner="", author="", symlink_target=symlink_target, block_size=0)


def _split_path(path: StrPath) -> list[str]:
    return [name for name in os.fspath(path).split("/") if name not in ("", ".")]


@dataclasses.dataclass
class _Node:
    """A path after the staged operations. Without `info` and `origin`, it is absent."""

    info: FileInfo | None = None  # Set for a staged entry.
    origin: str | None = None  # The committed path that supplies whatever is not staged.
    children: dict[str, "_Node"] = dataclasses.field(default_factory=dict)
    is_restored: bool = False  # Only the catalog knows what a restore brings back.

    def get_child(self, name: str) -> "_Node":
        origin = self.origin and posixpath.join(self.origin, name)
        return self.children.get(name) or _Node(origin=origin, is_restored=self.is_restored)


class PlanningTransaction(Transaction):
    """Its stat, list_directory and resolve_symlinks are those of Client, but see the staged operations."""

    def __init__(self, client: Client) -> None:
        super().__init__(PendingCommit(client._launcher.get_bridge()))
        self.thread = threading.current_thread()
        self._client = client
        self._root = _Node(_build_info("directory"), "/")

    def _find_node(self, path: StrPath) -> _Node:
        node = self._root
        for name in _split_path(path):
            node = node.get_child(name)
        return node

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
            self._set_node(path, moved)
        elif method == "copy":
            self._set_node(path, _Node(_build_info("file")) if arguments["version"] else self._find_node(source))
        elif method == "remove":
            self._set_node(path, _Node())
        elif method == "mkdir":
            self._set_node(path, dataclasses.replace(self._find_node(path), info=_build_info("directory")))
        elif method == "symlink":
            self._set_node(path, _Node(_build_info("symlink", os.fspath(source))))
        elif method == "restore":
            self._set_node(path, _Node(is_restored=True))

    def open(self, path: StrPath, mode: Any, **options: Any) -> Any:
        """Like Transaction.open, but replace a path that an earlier operation has changed."""
        requires_absence = False
        if self._find_node(path).origin != "/" + "/".join(_split_path(path)):
            access, exists = parse_mode(mode), self._find_entry(os.fspath(path)) is not None
            if access == "x" and exists:
                raise AlreadyExistsError(errno.EEXIST, f"an earlier operation of this transaction has created {path!r}")
            if access == "r+" or (access == "a" and exists):
                raise ValueError(f"mode={mode!r} cannot open {path!r}, which this transaction has already changed")
            mode = mode.replace("x", "w").replace("a", "w")
            requires_absence = not (exists or options.get("force") or options.get("if_version"))
            options["force"] = not options.get("if_version")
        file = super().open(path, mode, **options)
        if requires_absence:
            file.save_as(path)  # Unlike mode x, this leaves the check to the commit.
        self._set_node(path, _Node(_build_info("file")))
        return file

    def open_clone(self, source: StrPath, path: StrPath, **options: Any) -> BinaryWriter:
        file = super().open_clone(source, path, **options)
        self._set_node(path, _Node(_build_info("file")))
        return file

    def stat(self, path: str, *, version: int | None = None) -> FileInfo:
        node = self._find_node(path)
        if node.is_restored:
            raise ValueError(f"{path!r} depends on a restore of this transaction: commit that first")
        info = node.info or (self._client.stat(node.origin, version=version) if node.origin else None)
        if info is None:
            raise NotFoundError(errno.ENOENT, f"{path!r} does not exist after this transaction's earlier operations")
        return dataclasses.replace(info, path="/" + "/".join(_split_path(path)))

    def _find_entry(self, path: str) -> FileInfo | None:
        with contextlib.suppress(NotFoundError, NotDirectoryError, PermissionDeniedError):
            return self.stat(path)
        return None

    def _require_directory(self, path: str) -> None:
        if self.stat(path).type != "directory":
            raise NotDirectoryError(errno.ENOTDIR, f"{path!r} is not a directory")

    def list_directory(self, path: str) -> list[FileInfo]:
        self._require_directory(path)
        node = self._find_node(path)
        entries: dict[str, FileInfo | None] = {}
        if node.origin:
            with contextlib.suppress(NotFoundError):
                entries = {posixpath.basename(entry.path): entry for entry in self._client.list_directory(node.origin)}
        entries |= {name: self._find_entry(posixpath.join(path, name)) for name in node.children}
        listed = sorted(entries.items())
        return [dataclasses.replace(entry, path=posixpath.join(path, name)) for name, entry in listed if entry]

    def resolve_symlinks(self, path: str, *, follow_last: bool = True) -> str:
        resolved, remaining, symlink_count = "/", _split_path(path), 0
        if ".." in remaining:
            raise InvalidArgumentError(errno.EINVAL, f'path {path!r} contains "..": name the directory itself')
        while remaining:
            name = remaining.pop(0)
            if name in ("", ".", ".."):
                self._require_directory(resolved)
                resolved = posixpath.dirname(resolved) if name == ".." else resolved
                continue
            entry = self._find_entry(posixpath.join(resolved, name)) if remaining or follow_last else None
            if entry is None or entry.type != "symlink":
                resolved = posixpath.join(resolved, name)
                continue
            symlink_count += 1
            if symlink_count > _MAX_SYMLINK_COUNT:
                raise InvalidArgumentError(errno.E2BIG, f"{path!r} has over {_MAX_SYMLINK_COUNT} levels of symlinks")
            resolved = "/" if entry.symlink_target.startswith("/") else resolved
            remaining = entry.symlink_target.split("/") + remaining
        return resolved
