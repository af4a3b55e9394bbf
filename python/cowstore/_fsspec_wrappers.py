"""Restores what fsspec's caches and DirFileSystem do not forward: transactions, open modes and exceptions."""

import contextlib
import functools
import inspect
import os
import sys
import threading
import traceback
from collections.abc import Iterator
from typing import Any

import fsspec.transaction
from fsspec import AbstractFileSystem
from fsspec.implementations.cached import CachingFileSystem, LocalTempFile
from fsspec.implementations.dirfs import DirFileSystem

from ._files import _find_failure, flush_wrappers
from ._transaction import Transaction

_WRAPPER_CLASSES = (CachingFileSystem, DirFileSystem)
# Mode "a" is included because the cached copy may be absent or outdated.
_EXCLUSIVE_MODES = {"x", "a"}


class _UploadedFiles(list[Any]):
    """The files that a cache has opened in a transaction. Each uploads at its close, so that changes stay in order."""

    def append(self, file: Any) -> None:
        if isinstance(file, LocalTempFile):
            file.autocommit = True
            if "a" in file.mode and file._size_at_open and any(other.closed and other.fn == file.fn for other in self):
                file._is_exclusive = False  # The cached copy has this transaction's changes, unlike the stored file.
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
        private._cache_files_by_thread = {threading.current_thread(): self.files}
        self._exit_stack.callback(private._cache_files_by_thread.clear)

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
                    file._exception_at_open = sys.exc_info()[1]  # The commit is explicit, even in an `except` block.
                    file.close()
        finally:
            if not transaction.committed:
                _discard_files(self.files)


def _unwrap_filesystem(filesystem: Any) -> Any:
    while isinstance(filesystem, _WRAPPER_CLASSES):
        filesystem = filesystem.fs
    return filesystem


def _rebuild_wrapper(wrapper_class: type, arguments: Any, options: dict[str, Any], filesystem: Any) -> Any:
    """Unpickle a wrapper as an unshared instance around `filesystem`."""
    wrapper = wrapper_class(*arguments, **{**options, "skip_instance_cache": True})
    wrapper.fs = filesystem
    return wrapper


def _call_wrapped_method(cache: Any, name: str, /, *arguments: Any, **options: Any) -> Any:
    return getattr(cache.fs, name)(*arguments, **options)


def forward_references(filesystem_class: Any) -> None:
    """Make the pickles and bound methods of a wrapper of a `filesystem_class` use the `fs` that a transaction sets."""
    get_original_attribute = CachingFileSystem.__getattribute__

    def get_attribute(cache: Any, name: str) -> Any:
        value = get_original_attribute(cache, name)
        if inspect.ismethod(value) and isinstance(value.__self__, filesystem_class):
            return functools.update_wrapper(functools.partial(_call_wrapped_method, cache, name), value, ["__name__"])
        return value

    def reduce_wrapper(wrapper: Any) -> Any:
        reduced = AbstractFileSystem.__reduce__(wrapper)
        filesystem = _unwrap_filesystem(wrapper)
        if isinstance(filesystem, filesystem_class) and filesystem._is_pickle_read_only():
            return _rebuild_wrapper, (*reduced[1], wrapper.fs)
        return reduced

    CachingFileSystem.__getattribute__ = get_attribute
    for wrapper_class in _WRAPPER_CLASSES:
        wrapper_class.__reduce__ = reduce_wrapper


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


def track_cache_files() -> None:
    """Record the state at the open of each LocalTempFile. A cache calls the wrapped file system only at the close."""
    initialize_original = LocalTempFile.__init__

    @functools.wraps(initialize_original)
    def initialize_file(file: Any, /, *arguments: Any, **options: Any) -> None:
        initialize_original(file, *arguments, **options)
        file._exception_at_open, file._size_at_open = sys.exc_info()[1], os.fstat(file.fh.fileno()).st_size
        file._is_exclusive = bool(set(file.mode) & _EXCLUSIVE_MODES)
        files_by_thread = getattr(_unwrap_filesystem(file.fs), "_cache_files_by_thread", {})
        if threading.current_thread() in files_by_thread:
            files_by_thread[threading.current_thread()].append(file)

    LocalTempFile.__init__ = initialize_file


def _find_cache_calls() -> dict[str, Any]:
    """Map the name of each running method of a cache to its frame."""
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe(1)))
    module_name = CachingFileSystem.__module__
    return {frame.f_code.co_name: frame for frame in frames if frame.f_globals.get("__name__") == module_name}


def is_cache_opening_append() -> bool:
    frame = _find_cache_calls().get("_open")
    return frame is not None and "a" in frame.f_locals.get("mode", "")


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
def guard_cache_upload() -> Iterator[dict[str, Any]]:
    """Yield each file that must replace no content, by local path. Raise an exception that interrupted a file.

    filecache and simplecache upload each file by a plain `put`, whatever its mode, and also after an exception.
    """
    calls = _find_cache_calls()
    files = _list_cache_uploads(calls)
    exit_frame = calls.get("__exit__")
    for file in files:
        exception = exit_frame.f_locals.get("exc_val") if exit_frame else _find_failure(file._exception_at_open)
        if exception is not None:
            _discard_files(files)
            raise exception
        if not file.fh.closed:  # fsspec uploads a member of open_files before its close.
            file.flush()
    exclusive_files = [file for file in files if file._is_exclusive]
    try:
        yield {os.path.abspath(file.fn): file for file in exclusive_files}
    except FileExistsError:
        _discard_files(files)
        raise
    for file in exclusive_files:
        file._is_exclusive = False  # fsspec uploads a member of open_files twice.


def find_appended_version(filesystem: Any, path: str, file: Any) -> int | None:
    """Return the current version of `path` if the LocalTempFile `file` had that content at its open."""
    with contextlib.suppress(FileNotFoundError), filesystem.open(path, "rb") as stored, open(file.fn, "rb") as local:
        if stored.size != file._size_at_open:
            return None
        while chunk := stored.read(filesystem.blocksize):
            if local.read(len(chunk)) != chunk:
                return None
        return int(stored.info.version)
    return None
