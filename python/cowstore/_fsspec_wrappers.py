"""Restores what fsspec's caches and DirFileSystem do not forward: transactions, open modes and exceptions."""

import contextlib
import os
import sys
import traceback
from collections.abc import Iterator
from typing import Any

import fsspec.transaction
from fsspec import AbstractFileSystem
from fsspec.implementations.cached import CachingFileSystem, WholeFileCacheFileSystem
from fsspec.implementations.dirfs import DirFileSystem

from ._files import _find_exit_exception
from ._transaction import Transaction

_WRAPPER_CLASSES = (CachingFileSystem, DirFileSystem)
# A cache without this method does not download a file that it appends to, so the upload would drop its content.
_EXCLUSIVE_MODES = {"x"} if hasattr(WholeFileCacheFileSystem, "_get_cached_file_before_open") else {"x", "a"}


class _WrapperTransaction(fsspec.transaction.Transaction):  # type: ignore[misc]  # fsspec has no type annotations.
    """Runs a wrapper's `default_transaction`, which defers at most its writes, inside a transaction of `filesystem`."""

    def __init__(self, default_transaction: Any, filesystem: Any) -> None:
        self.fs, self._default_transaction, self._filesystem = default_transaction.fs, default_transaction, filesystem
        self._exit_stack = contextlib.ExitStack()
        self._transaction: Transaction | None = None
        if self.fs._intrans:  # start_transaction sets this flag, and does not call start.
            self.fs._intrans = False
            self.start()

    @property
    def files(self) -> Any:
        return self._default_transaction.files

    def start(self) -> None:
        self._transaction = self._exit_stack.enter_context(self._filesystem.transaction)
        self._default_transaction.start()

    def complete(self, commit: bool = True) -> None:
        try:
            with self._exit_stack:
                self._default_transaction.complete(commit)
                if self._transaction and not commit:
                    self._transaction.abort()
        finally:
            self.fs._intrans, self.fs._transaction = False, None


def forward_transactions(filesystem_class: type) -> None:
    """Make the transaction of each wrapper of a `filesystem_class` one commit. Other wrappers keep their behavior.

    A wrapper does not call the wrapped file system when its transaction starts or ends, so this replaces its property.
    """

    def get_transaction(wrapper: Any) -> Any:
        transaction, filesystem = AbstractFileSystem.transaction.fget(wrapper), wrapper
        while isinstance(filesystem, _WRAPPER_CLASSES):
            filesystem = filesystem.fs
        if isinstance(filesystem, filesystem_class) and not isinstance(transaction, _WrapperTransaction):
            transaction = wrapper._transaction = _WrapperTransaction(transaction, filesystem)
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
    if "commit_many" in calls:
        return list(calls["commit_many"].f_locals["open_files"])
    return list(calls["complete"].f_locals["self"].files) if "complete" in calls else []


def _discard_files(files: list[Any]) -> None:
    """Keep the cache from serving content that was not committed."""
    for file in files:
        with contextlib.suppress(FileNotFoundError):
            file.discard()


@contextlib.contextmanager
def guard_cache_upload() -> Iterator[set[str]]:
    """Yield the local paths whose upload must replace no file. Raise an exception that has left a cached file's block.

    filecache and simplecache upload each file by a plain `put`, whatever its mode, and also after an exception.
    """
    calls = _find_cache_calls()
    files = _list_cache_uploads(calls)
    exception = calls["__exit__"].f_locals.get("exc_val") if "__exit__" in calls else _find_exit_exception()
    if files and exception is not None:
        _discard_files(files)
        raise exception
    exclusive_files = [file for file in files if set(file.mode) & _EXCLUSIVE_MODES]
    try:
        yield {os.path.abspath(file.fn) for file in exclusive_files}
    except FileExistsError:
        _discard_files(files)
        raise
    for file in exclusive_files:
        file.mode = "wb"  # fsspec uploads a member of open_files twice.
