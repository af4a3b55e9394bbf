"""Guards for the methods of module io, which drop buffered data if a call into the raw stream raises."""

import errno
import functools
import threading
import weakref
from collections.abc import Callable
from typing import Any

from ._errors import AbortedError, Error


class WriteMonitor:
    """Wraps one method of a file as `call`, and detects a call that did not finish.

    A signal handler can raise at the entry of a Python function, before any `try`. So the calls are counted in C, as
    the misses of a cache without entries.
    """

    def __init__(self, file: object, method: Callable[[Any, Any], Any], lock: threading.RLock) -> None:
        self._lock = lock
        self._file = weakref.ref(file)  # A cycle would delay the file's finalizer.
        self._method = method
        self._finished_count = 0
        self.call = functools.lru_cache(maxsize=0)(self._call_method)

    @property
    def has_unfinished_call(self) -> bool:
        return self.call.cache_info().misses != self._finished_count

    def _call_method(self, argument: Any) -> Any:
        file = self._file()
        if file is None:
            raise AbortedError(errno.ECANCELED, "the file was garbage collected without close()")
        try:
            with self._lock:
                result = self._method(file, argument)
        except (TypeError, ValueError, BufferError):
            self._finished_count += 1  # A closed file and an invalid argument lose no data.
            raise
        self._finished_count += 1
        return result


def _build_seek_error() -> Error:
    return Error(errno.EIO, "a failed read has dropped buffered text: seek, or open the file again")


class RepeatableReads:
    """A mixin for a buffered file, whose failed reads leave the offset unchanged."""

    _needs_seek = False
    _read_buffered_line: Callable[..., bytes]  # The readline method of the buffered class.
    tell: Callable[..., int]

    def _call_read(self, method: str, argument: Any) -> Any:
        if self._needs_seek:
            raise _build_seek_error()
        file: Any = super()
        offset = file.tell()
        try:
            return getattr(file, method)(argument)
        except BaseException:
            file.seek(offset)
            raise

    def read(self, size: int | None = -1) -> bytes:
        content: bytes = self._call_read("read", size)
        return content

    def readinto(self, buffer: Any) -> int:
        count: int = self._call_read("readinto", buffer)
        return count

    def readline(self, size: int | None = -1) -> bytes:
        # Iteration calls this for each line, so it avoids the indirections of _call_read.
        if self._needs_seek:
            raise _build_seek_error()
        offset = self.tell()
        try:
            return self._read_buffered_line(size)
        except BaseException:
            self.seek(offset)
            raise

    def readlines(self, hint: int = -1) -> list[bytes]:
        lines: list[bytes] = self._call_read("readlines", hint)
        return lines

    def _read_text_chunk(self, size: int) -> bytes:
        """Serve read1. If that raises, io.TextIOWrapper drops the text that it has collected for its own caller."""
        try:
            return self.read(size)
        except BaseException:
            self._needs_seek = True
            raise

    def seek(self, offset: int, whence: int = 0) -> int:
        file: Any = super()
        position: int = file.seek(offset, whence)
        self._needs_seek = False
        return position
