"""Restores what fsspec's caches and DirFileSystem do not forward: transactions, open modes and exceptions."""

import contextlib
import os
import sys
import tempfile
import traceback
from collections.abc import Iterator
from typing import Any

import fsspec.transaction
from fsspec import AbstractFileSystem
from fsspec.implementations.cached import CachingFileSystem, LocalTempFile, WholeFileCacheFileSystem
from fsspec.implementations.dirfs import DirFileSystem

from ._files import _find_exit_exception, flush_wrappers
from ._transaction import Transaction

_WRAPPER_CLASSES = (CachingFileSystem, DirFileSystem)
# A cache without this method does not download a file that it appends to, so the upload would drop its content.
_EXCLUSIVE_MODES = {"x"} if hasattr(WholeFileCacheFileSystem, "_get_cached_file_before_open") else {"x", "a"}


class _UploadedFiles(list[Any]):
    """The files that a cache has opened in a transaction. Each uploads at its close, so that changes stay in order."""

    def append(self, file: Any) -> None:
        if isinstance(file, LocalTempFile):
            file.autocommit = True
            super().append(file)


class _WrapperTransaction(fsspec.transaction.Transaction):  # type: ignore[misc]  # fsspec has no type annotations.
    """Makes the changes through `wrapper` one commit of the file system that `innermost_wrapper` wraps."""

    def __init__(self, wrapper: Any, innermost_wrapper: Any) -> None:
        super().__init__(wrapper)
        self._innermost_wrapper = innermost_wrapper
        self._exit_stack = contextlib.ExitStack()
        self._transaction: Transaction | None = None

    def start(self) -> None:
        # fsspec shares instances, whose other users must not join the transaction. copy.copy would return the same one.
        shared = self._innermost_wrapper.fs
        private = object.__new__(type(shared))
        vars(private).update(vars(shared))
        self.fs._intrans = self._transaction is not None  # The next line may raise.
        self._transaction = self._exit_stack.enter_context(private.transaction)
        self._exit_stack.callback(setattr, self._innermost_wrapper, "fs", shared)
        self._innermost_wrapper.fs, self.fs._intrans, self.files = private, True, _UploadedFiles()

    def complete(self, commit: bool = True) -> None:
        transaction, self._transaction = self._transaction, None
        self.fs._forwarded_transaction = self.fs._transaction = None
        if transaction is None:
            super().complete(commit)
            return
        self.fs._intrans = False
        try:
            with self._exit_stack:
                if not commit:
                    return transaction.abort()
                flush_wrappers([file for file in self.files if not file.closed])
                for file in self.files:
                    file.close()
        finally:
            if not transaction.committed:
                _discard_files(self.files)


def forward_transactions(filesystem_class: type) -> None:
    """Make the transaction of each wrapper of a `filesystem_class` one commit. Other wrappers keep their behavior.

    A wrapper does not call the wrapped file system when its transaction starts or ends, so this replaces its property.
    """

    def get_transaction(wrapper: Any) -> Any:
        innermost_wrapper = wrapper
        while isinstance(innermost_wrapper.fs, _WRAPPER_CLASSES):
            innermost_wrapper = innermost_wrapper.fs
        if not isinstance(innermost_wrapper.fs, filesystem_class):
            return AbstractFileSystem.transaction.fget(wrapper)
        transaction = getattr(wrapper, "_forwarded_transaction", None)
        transaction = transaction or _WrapperTransaction(wrapper, innermost_wrapper)
        # start_transaction replaces `_transaction` and sets `_intrans`, instead of calling start.
        is_starting = wrapper._intrans and wrapper._transaction is not transaction
        wrapper._forwarded_transaction = wrapper._transaction = transaction
        if is_starting:
            transaction.start()
        return transaction

    for wrapper_class in _WRAPPER_CLASSES:
        wrapper_class.transaction = property(get_transaction)


def _find_cache_calls() -> dict[str, Any]:
    """Map the name of each running method of a cache to its frame."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe(1)))
    module_name = CachingFileSystem.__module__
    return {frame.f_code.co_name: frame for frame in frames if frame.f_globals.get("__name__") == module_name}


def _list_cache_uploads(calls: dict[str, Any]) -> list[Any]:
    """Return the instances of fsspec's LocalTempFile that `calls` are uploading."""
    if "commit" in calls:
        return [calls["commit"].f_locals["self"]]
    return list(calls["commit_many"].f_locals["open_files"]) if "commit_many" in calls else []


def _discard_files(files: list[Any]) -> None:
    """Keep the cache from serving content that was not committed."""
    for file in files:
        with contextlib.suppress(FileNotFoundError):
            file.discard()


@contextlib.contextmanager
def guard_cache_upload() -> Iterator[dict[str, str]]:
    """Yield the mode of each local path that must replace no content. Raise an exception that left a file's block.

    filecache and simplecache upload each file by a plain `put`, whatever its mode, and also after an exception.
    """
    calls = _find_cache_calls()
    files = _list_cache_uploads(calls)
    exception = calls["__exit__"].f_locals.get("exc_val") if "__exit__" in calls else _find_exit_exception()
    if files and exception is not None:
        _discard_files(files)
        raise exception
    for file in files:
        if not file.fh.closed:  # fsspec uploads a member of open_files before its close.
            file.flush()
    exclusive_files = [file for file in files if set(file.mode) & _EXCLUSIVE_MODES]
    try:
        yield {os.path.abspath(file.fn): file.mode for file in exclusive_files}
    except FileExistsError:
        _discard_files(files)
        raise
    for file in exclusive_files:
        file.mode = "wb"  # fsspec uploads a member of open_files twice.


def find_appended_version(filesystem: Any, path: str, local_path: str) -> int | None:
    """Return the current version of `path` if the cached file at `local_path` extends its content."""
    if os.path.dirname(local_path) == tempfile.gettempdir():
        return None  # fsspec 2022.11 appends to a new temporary file, even if it has a cached copy.
    with contextlib.suppress(FileNotFoundError), filesystem.open(path, "rb") as stored, open(local_path, "rb") as local:
        while chunk := stored.read(filesystem.blocksize):
            if local.read(len(chunk)) != chunk:
                return None
        return int(stored.info.version) if local.read(1) else None
    return None
