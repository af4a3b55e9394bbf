"""The fsspec file system for cowstore:// URLs. Only this module needs fsspec."""

import contextlib
import dataclasses
import datetime
import errno
import glob
from collections.abc import Iterator
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.core import get_compression

from ._client import Client
from ._errors import ConflictError, NotDirectoryError
from ._files import parse_mode
from ._info import FileInfo, StrPath
from ._transaction import Transaction

_CLIENT_OPTIONS = ("timeout", "cache_size")
_OPEN_OPTIONS = ("version", "if_version", "force", "encoding", "errors", "newline")


def _select_options(options: dict[str, Any], names: tuple[str, ...]) -> dict[str, Any]:
    """Drop the options, such as block_size, that fsspec's callers pass to every file system."""
    return {name: options[name] for name in names if options.get(name) is not None}


def _describe_entry(info: FileInfo) -> dict[str, Any]:
    return {**dataclasses.asdict(info), "name": info.path, "type": "link" if info.type == "symlink" else info.type}


class CowstoreFileSystem(AbstractFileSystem):  # type: ignore[misc]  # fsspec has no type annotations.
    """cowstore:///show/a.usd and cowstore://show/a.usd both name /show/a.usd. The options are those of Client."""

    protocol = "cowstore"
    root_marker = "/"

    def __init__(self, config: StrPath | None = None, **options: Any) -> None:
        super().__init__(**options)
        self.client = Client(config, **_select_options(options, _CLIENT_OPTIONS))
        self._target: Client | Transaction = self.client

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        stripped = super()._strip_protocol(path)
        return stripped if isinstance(stripped, list) else "/" + stripped.lstrip("/")

    @property
    @contextlib.contextmanager
    def transaction(self) -> Iterator[Transaction]:
        """A context whose changes are one commit. The default of fsspec would commit its files one at a time."""
        transaction = self.start_transaction()
        try:
            with transaction:
                yield transaction
        finally:
            self._target = self.client

    def start_transaction(self) -> Transaction:
        if self._target is not self.client:
            raise ValueError("this file system already has an open transaction")
        self._target = self.client.begin()
        return self._target

    def end_transaction(self) -> None:
        transaction, self._target = self._target, self.client
        if not isinstance(transaction, Transaction):
            raise ValueError("this file system has no open transaction")
        with transaction:
            transaction.commit()

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: Any = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        if get_compression(path, compression) is None:
            return self._open(path, mode, **options)
        if parse_mode(mode) != "r":
            # fsspec would leave the underlying file to the garbage collector, which never commits.
            raise ValueError(f"to write with compression={compression!r}, use fsspec.open")
        return super().open(path, mode, compression=compression, **options)

    def _open(self, path: str, mode: Any = "rb", **options: Any) -> Any:
        target = self.client if parse_mode(mode) == "r" else self._target
        return target.open(self._strip_protocol(path), mode, **_select_options(options, _OPEN_OPTIONS))

    def info(self, path: str, version: int | None = None, **_: Any) -> dict[str, Any]:
        return _describe_entry(self.client.stat(self._strip_protocol(path), version=version))

    def exists(self, path: str, **_: Any) -> bool:
        return self.client.exists(self._strip_protocol(path))

    def modified(self, path: str) -> datetime.datetime:
        return self.client.stat(self._strip_protocol(path)).modified_time

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Any]:
        path = self._strip_protocol(path)
        try:
            entries = self.client.list_directory(path)
        except NotDirectoryError:
            entries = [self.client.stat(path)]
        return [_describe_entry(entry) if detail else entry.path for entry in entries]

    def mkdir(self, path: str, create_parents: bool = True, **_: Any) -> None:
        if not create_parents:
            self.client.stat(self._parent(path))
        self.makedirs(path)

    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        if exist_ok and self.isdir(path):
            return
        try:
            self._target.mkdir(self._strip_protocol(path), exist_ok=exist_ok)
        except ConflictError as error:
            raise FileExistsError(errno.EEXIST, error.strerror) from error

    def rmdir(self, path: str) -> None:
        if self.info(path)["type"] != "directory":
            raise NotDirectoryError(errno.ENOTDIR, f"{path!r} is not a directory")
        self.rm_file(path)

    def rm_file(self, path: str) -> None:
        self._target.remove(self._strip_protocol(path))

    def rm(self, path: str | list[str], recursive: bool = False, maxdepth: int | None = None) -> None:
        if self._is_single_path(path) and maxdepth is None:
            # One commit, which a recursive restore undoes.
            self._target.remove(self._strip_protocol(path), recursive=recursive)
        else:
            super().rm(path, recursive, maxdepth)

    def cp_file(self, path1: str, path2: str, **_: Any) -> None:
        if self.isdir(path1):
            self.makedirs(path2, exist_ok=True)
        else:
            self._target.clone(self._strip_protocol(path1), self._strip_protocol(path2), force=True)

    def mv(self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, **_: Any) -> None:
        is_new_name = isinstance(path2, str) and not path2.endswith("/") and not self.isdir(path2)
        if self._is_single_path(path1) and is_new_name and maxdepth is None:
            self._target.rename(self._strip_protocol(path1), self._strip_protocol(path2), force=True)
        else:
            super().mv(path1, path2, recursive=recursive, maxdepth=maxdepth)

    def _is_single_path(self, path: Any) -> bool:
        return not isinstance(path, list) and not glob.has_magic(self._strip_protocol(path))
