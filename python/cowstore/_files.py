"""File objects, and the rules for when closing one commits it."""

import enum
import gc
import io
import os
import sys
import threading
import traceback
import warnings
from collections.abc import Callable
from typing import Any, Literal, TypeVar

from ._errors import ConflictError
from ._info import FileInfo, StrPath
from ._interruptions import RepeatableReads, WriteMonitor, _build_seek_error
from ._raw import RawReader, RawWriter

BinaryWriteMode = Literal["wb", "xb", "ab", "r+b", "w+b", "x+b", "a+b", "rb+", "wb+", "xb+", "ab+"]
TextWriteMode = Literal["w", "x", "a", "r+", "w+", "x+", "a+", "wt", "xt", "at"]
Result = TypeVar("Result")

# Smaller reads and writes are combined into one call to the bridge. Larger ones bypass these buffers.
_READ_BUFFER_SIZE = 2 << 20
_WRITE_BUFFER_SIZE = 256 << 10


def parse_mode(mode: str) -> str:
    """Validate a mode of the built-in open(), and return "r", "r+", "w", "x" or "a"."""
    letters = set(mode)
    access = "".join(letters - set("bt+"))
    if len(letters) != len(mode) or access not in ("r", "w", "x", "a") or letters >= set("bt"):
        raise ValueError(f"invalid mode: {mode!r}")
    return "r+" if letters >= set("r+") else access


class BinaryReader(RepeatableReads, io.BufferedReader):  # type: ignore[misc]  # The stubs of io conflict.
    """Reads the version that `info` describes until it is closed, even if the file is replaced or deleted."""

    _read_buffered_line = io.BufferedReader.readline

    def __init__(self, raw: RawReader) -> None:
        super().__init__(raw, _READ_BUFFER_SIZE)
        self.info: FileInfo = raw.info
        self.size: int = raw.size
        self._reader = raw

    def read(self, size: int | None = -1) -> bytes:
        self._reader.requested_size = size or 0
        return super().read(size)

    def readinto(self, buffer: Any) -> int:
        self._reader.requested_size = memoryview(buffer).nbytes
        return super().readinto(buffer)

    def read1(self, size: int = -1) -> bytes:
        # The inherited method bypasses the buffer, so text mode would call the bridge for every 8 KiB.
        return self._read_text_chunk(size if size >= 0 else _READ_BUFFER_SIZE)


class TextReader(io.TextIOWrapper):
    """A file in text mode. It requires a seek after an interrupted decoder has dropped the bytes that it was given."""

    buffer: "BinaryReader | BinaryWriter"

    def _call_read(self, method: Callable[..., Result], size: int | None) -> Result:
        if self.buffer._needs_seek:
            raise _build_seek_error()
        try:
            return method(self, size)
        except (TypeError, ValueError):
            raise
        except BaseException:
            self.buffer._needs_seek = True
            raise

    def read(self, size: int | None = -1) -> str:
        return self._call_read(io.TextIOWrapper.read, size)

    def readline(self, size: int = -1) -> str:  # type: ignore[override]  # The stubs of io conflict.
        return self._call_read(io.TextIOWrapper.readline, size)

    def readlines(self, hint: int = -1) -> list[str]:  # type: ignore[override]  # The stubs of io conflict.
        return self._call_read(io.TextIOWrapper.readlines, hint)


class _State(enum.Enum):
    """What the next close() of a writer has to do."""

    NORMAL = enum.auto()  # Finish the file, unless it is closed.
    FINALIZING = enum.auto()  # Return, because the caller is the finalizer of a wrapper.
    ABORTED_IMPLICITLY = enum.auto()  # Raise, as does the end of a `with` block.
    CLOSE_FAILED = enum.auto()  # Raise. The end of a `with` block does not report the failure again.
    REDIRECTED = enum.auto()  # Commit again, because save_as has followed a conflict.


def _is_in_finalizer() -> bool:
    """Report whether a caller is a __del__ method, or a close() that the finalizer of io.IOBase has called."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        name = frame.f_code.co_name
        if name == "__del__" or (name == "close" and getattr(frame.f_locals.get("self"), "_finalizing", False) is True):
            return True
    return False


def _find_exit_exception() -> BaseException | None:
    """Return the exception that a calling __exit__ of fsspec has received. An ExitStack does not set sys.exc_info."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_code.co_name == "__exit__" and frame.f_globals.get("__name__") == "fsspec.core":
            return next((value for value in frame.f_locals.get("args", ()) if isinstance(value, BaseException)), None)
    return None


def _find_failure(exception_at_open: BaseException | None) -> BaseException | None:
    """Return the exception that has left a file's block, or else one that began after its open and is being handled."""
    handled = sys.exc_info()[1]
    return _find_exit_exception() or (None if handled is exception_at_open else handled)


class BinaryWriter(RepeatableReads, io.BufferedRandom):  # type: ignore[misc]  # The stubs of io conflict.
    """The next version of a file. flush() publishes nothing.

    A file from Client.open commits when it is closed, and one from a Transaction commits with that.
    """

    _read_buffered_line = io.BufferedRandom.readline
    _may_be_wrapped = False

    def __init__(self, raw: RawWriter, commits_on_close: bool) -> None:
        self._writer = raw
        self._pending = raw.pending
        self._commits_on_close = commits_on_close
        raw.needs_access_check = commits_on_close
        self._exception_at_open = sys.exc_info()[1]
        self._state = _State.NORMAL
        self._was_opened_in_finalizer = _is_in_finalizer()
        self._write_lock = threading.RLock()  # Held by each write, and by Transaction.commit.
        self._monitors: list[WriteMonitor] = []
        super().__init__(raw, _WRITE_BUFFER_SIZE)
        self._monitor_method(self, "write")

    def _monitor_method(self, file: io.IOBase, name: str) -> None:
        """Make an interrupted call of a method of `file` abort the transaction."""
        monitor = WriteMonitor(file, getattr(type(file), name), self._write_lock)
        setattr(file, name, monitor.call)
        self._monitors.append(monitor)
        self._pending.write_monitors.append(monitor)

    def read1(self, size: int = -1) -> bytes:
        return self._read_text_chunk(size if size >= 0 else _WRITE_BUFFER_SIZE)

    def writable(self) -> bool:
        self._may_be_wrapped = True  # The constructor of each wrapper in module io calls this method.
        return super().writable()

    @property
    def transaction_id(self) -> int:
        """The argument for Client.resolve."""
        return self._pending.transaction_id

    @property
    def committed(self) -> FileInfo | None:
        """The version that close() committed, for a file from Client.open."""
        return self._pending.result[0] if self._commits_on_close and self._pending.result else None

    def save_as(self, path: StrPath) -> None:
        """Change the destination to `path`, which must be absent. After a ConflictError, close or commit again."""
        self._writer.save_as(path)
        if self._state is _State.CLOSE_FAILED:
            self._state = _State.REDIRECTED

    def abort(self) -> None:
        """Close the file and abort its transaction."""
        self._abort_file(_State.NORMAL)

    def _abort_file(self, state: _State) -> None:
        self._state = state
        self._pending.abort()
        self._writer.close()

    def close(self) -> None:
        """Finish the file. While an exception newer than the file is being handled, abort and raise that again.

        `finally` clauses and wrappers such as io.TextIOWrapper call close() after a failure too. For them, raising the
        same exception changes nothing. For an `except` clause, it prevents a silent loss of the file.
        """
        exception = _find_failure(self._exception_at_open)
        if self._state is _State.FINALIZING:
            return self._abort_file(_State.ABORTED_IMPLICITLY)
        if self.closed and (self._state is _State.NORMAL or self._pending.result is not None):
            return
        if self._state is not _State.REDIRECTED and exception is not None:
            self._abort_file(_State.ABORTED_IMPLICITLY)
            raise exception
        if not self.closed and not self._was_opened_in_finalizer and _is_in_finalizer():
            self._dealloc_warn(self)
            self._abort_file(_State.ABORTED_IMPLICITLY)
        self._finish_file()

    def _finish_file(self) -> None:
        if self._state not in (_State.NORMAL, _State.REDIRECTED):
            self._abort_file(self._state)
            self._pending.check_open()  # Raises.
        self._state = _State.CLOSE_FAILED
        try:
            with self._pending.abort_on_error():
                self._pending.check_writes(self._monitors)
                super().close()  # Flushes the buffer and frees it.
        finally:
            self._writer.close()
        if self._commits_on_close:
            try:
                self._writer.commit()
            except BaseException as error:
                if not isinstance(error, ConflictError):
                    self._pending.abort()
                raise
        self._state = _State.NORMAL

    def __exit__(self, exception_type: type[BaseException] | None, *_: Any) -> None:
        if exception_type is not None:
            self.abort()
        elif not self.closed or self._state not in (_State.NORMAL, _State.CLOSE_FAILED):
            self._finish_file()

    def __del__(self) -> None:
        self._dealloc_warn(self)

    def _dealloc_warn(self, source: object) -> None:
        """Abort. The wrappers of module io call this hook before close() when they are garbage collected."""
        if self.closed and self._state is not _State.REDIRECTED:
            return
        is_data_lost = self._pending.is_open and self._pending.handle.bridge.parent_pid == os.getpid()
        self._pending.abort()
        # The wrapper flushes and closes next, and an exception in its finalizer would be printed.
        self._state, self._writer.ignores_writes = _State.FINALIZING, True
        if is_data_lost:
            warnings.warn(f"{self.name!r} was not closed, so it was not committed", RuntimeWarning, source=source)


def flush_wrappers(files: list[Any]) -> None:
    """Flush the wrappers of module io around `files`. Once a file is closed, they drop their buffers without an error.

    A file has no reference to its wrappers, so this searches the heap.
    """
    if not files:
        return
    buffer_types = (io.BufferedWriter, io.BufferedRandom)
    referrers = gc.get_referrers(*files)
    buffers = [item for item in referrers if issubclass(type(item), buffer_types) and item.raw in files]
    flush_wrappers(buffers)
    text_wrappers = [item for item in referrers if issubclass(type(item), io.TextIOWrapper) and item.buffer in files]
    for wrapper in text_wrappers + buffers:
        wrapper.flush()


class TextWriter(TextReader):
    """A BinaryWriter, which is its `buffer`, in text mode."""

    buffer: BinaryWriter

    def __init__(self, buffer: BinaryWriter, encoding: str, errors: str | None, newline: str | None) -> None:
        super().__init__(buffer, encoding, errors, newline)
        buffer._may_be_wrapped = False
        # The encoder is Python code for most encodings, so it can be interrupted too.
        buffer._monitor_method(self, "write")

    @property
    def transaction_id(self) -> int:
        """The argument for Client.resolve."""
        return self.buffer.transaction_id

    @property
    def committed(self) -> FileInfo | None:
        """The version that close() committed, for a file from Client.open."""
        return self.buffer.committed

    def save_as(self, path: StrPath) -> None:
        """Change the destination to `path`, which must be absent. After a ConflictError, close or commit again."""
        self.buffer.save_as(path)

    def __del__(self) -> None:
        """Do nothing. The inherited finalizer would call close(), whereas that of the buffer aborts."""

    def close(self) -> None:
        # TextIOWrapper.close hides a failed flush from the buffer, which would then commit without the last lines.
        try:
            if not self.closed:
                self.flush()
        finally:
            self.buffer.close()

    def __exit__(self, exception_type: type[BaseException] | None, *_: Any) -> None:
        try:
            if exception_type is None and not self.closed:
                self.flush()
        except BaseException:
            self.buffer.abort()
            raise
        self.buffer.__exit__(exception_type)
