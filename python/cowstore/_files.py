"""File objects, and the rules for when closing one commits it."""

import io
import sys
import warnings
from typing import Any, Literal

from ._info import FileInfo, StrPath
from ._raw import RawReader, RawWriter

BinaryWriteMode = Literal["wb", "xb", "ab", "r+b", "w+b", "x+b", "a+b", "rb+", "wb+", "xb+", "ab+"]
TextWriteMode = Literal["w", "x", "a", "r+", "w+", "x+", "a+", "wt", "xt", "at"]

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


class BinaryReader(io.BufferedReader):
    """Reads the version that `info` describes until it is closed, even if the file is replaced or deleted."""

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
        return self.read(size if size >= 0 else _READ_BUFFER_SIZE)


class BinaryWriter(io.BufferedRandom):
    """The next version of a file. flush() publishes nothing.

    A file from Client.open commits when it is closed, and one from a Transaction commits with that.
    """

    def __init__(self, raw: RawWriter, commits_on_close: bool) -> None:
        self._writer = raw
        self._pending = raw.pending
        self._commits_on_close = commits_on_close
        raw.needs_access_check = commits_on_close
        self._exception_at_open = sys.exc_info()[1]
        self._is_aborted_implicitly = False
        super().__init__(raw, _WRITE_BUFFER_SIZE)

    @property
    def transaction_id(self) -> int:
        """The argument for Client.resolve."""
        return self._pending.transaction_id

    @property
    def committed(self) -> FileInfo | None:
        """The version that close() committed, for a file from Client.open."""
        return self._pending.result[0] if self._commits_on_close and self._pending.result else None

    def save_as(self, path: StrPath) -> None:
        """Change the destination to `path`, which must be absent. It keeps the work after a ConflictError."""
        self._writer.save_as(path)

    def abort(self) -> None:
        """Close the file and abort its transaction."""
        self._pending.abort()
        self._writer.close()

    def close(self) -> None:
        """Finish the file. While an exception newer than the file is being handled, abort and raise that again.

        `finally` clauses and wrappers such as io.TextIOWrapper call close() after a failure too. For them, raising the
        same exception changes nothing. For an `except` clause, it prevents a silent loss of the file.
        """
        exception = sys.exc_info()[1]
        if self._is_aborted_implicitly:
            self.abort()
        if self.closed:
            return
        if exception is not None and exception is not self._exception_at_open:
            self._is_aborted_implicitly = True
            self.abort()
            raise exception
        self._finish_file()

    def _finish_file(self) -> None:
        if self.closed and not self._is_aborted_implicitly:
            return
        try:
            with self._pending.abort_on_error():
                super().close()  # Flushes the buffer and frees it.
        finally:
            self._writer.close()
        if self._commits_on_close:
            with self._pending.abort_on_error():
                self._writer.commit()

    def __exit__(self, exception_type: type[BaseException] | None, *_: Any) -> None:
        if exception_type is None:
            self._finish_file()
        else:
            self.abort()

    def __del__(self) -> None:
        self._dealloc_warn(self)

    def _dealloc_warn(self, source: object) -> None:
        """Abort. The wrappers of module io call this hook before close() when they are garbage collected."""
        if self.closed:
            return
        is_data_lost = self._pending.is_open and self._pending.handle.bridge.is_open
        self._pending.abort()
        # The wrapper flushes next, and an exception in its finalizer would be printed.
        self._is_aborted_implicitly = self._writer.ignores_writes = True
        if is_data_lost:
            warnings.warn(f"{self.name!r} was not closed, so it was not committed", RuntimeWarning, source=source)


class TextWriter(io.TextIOWrapper):
    """A BinaryWriter, which is its `buffer`, in text mode."""

    buffer: BinaryWriter

    def __del__(self) -> None:
        """Do nothing. The inherited finalizer would call close(), whereas that of the buffer aborts."""

    def close(self) -> None:
        if self.closed:
            return
        # TextIOWrapper.close hides a failed flush from the buffer, which would then commit without the last lines.
        try:
            self.flush()
        finally:
            self.buffer.close()

    def __exit__(self, exception_type: type[BaseException] | None, *_: Any) -> None:
        with self.buffer:
            if exception_type is not None:
                self.buffer.abort()
            elif not self.closed:
                self.flush()
