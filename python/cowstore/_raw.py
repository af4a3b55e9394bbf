"""Unbuffered streams over a reader or a file in the bridge. The buffered classes serialize calls to them."""

import contextlib
import errno
import io
import operator
import os
from collections.abc import Callable, Iterator
from typing import Any

from ._bridge import BUFFER_SIZE, Handle, Launcher
from ._commit import PendingCommit
from ._errors import BridgeError, InvalidArgumentError
from ._info import FileInfo, StrPath

_MIN_READ_SIZE = 4 << 10
# From this file size on, a refusal before the upload is worth a round trip.
_ACCESS_CHECK_SIZE = 256 << 10


def _split_buffer(buffer: memoryview, offset: int) -> Iterator[tuple[memoryview, int]]:
    """Yield the chunks of `buffer` that fit the shared memory, each with its offset in the file."""
    for start in range(0, len(buffer), BUFFER_SIZE):
        yield buffer[start : start + BUFFER_SIZE], offset + start


class _RawFile(io.RawIOBase):
    name: str
    size: int
    _handle: Handle
    _offset = 0
    _run = range(0)  # The offsets that the latest consecutive reads covered.
    requested_size = 64 << 10  # How many bytes the caller of the buffered file needs, or a guess.

    def __del__(self) -> None:
        """Do nothing: the handle has its own finalizer."""

    def _get_handle(self) -> Handle:
        return self._handle

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        origin = {os.SEEK_SET: 0, os.SEEK_CUR: self._offset, os.SEEK_END: self.size}.get(whence)
        if origin is None or origin + offset < 0:
            raise InvalidArgumentError(errno.EINVAL, f"cannot seek to offset={offset} with whence={whence}")
        self._offset = origin + offset
        return self._offset

    def tell(self) -> int:
        return self._offset

    def readinto(self, buffer: Any) -> int:
        # The length grows with the sequential run, so that a small read after a seek does not fill the whole buffer.
        if self._offset != self._run.stop:
            self._run = range(self._offset, self._offset)
        length = max(_MIN_READ_SIZE, self.requested_size, 4 * len(self._run))
        count = self._fill_buffer(memoryview(buffer).cast("B")[:length])
        self._run = range(self._run.start, self._offset)
        return count

    def _fill_buffer(self, buffer: memoryview) -> int:
        output = buffer[: max(self.size - self._offset, 0)]
        for chunk, offset in _split_buffer(output, self._offset):
            self._get_handle().call_method("read", output=chunk, offset=offset, size=len(chunk))
        self._offset += len(output)
        return len(output)

    def readall(self) -> bytes:
        content = bytearray(max(self.size - self._offset, 0))
        self._fill_buffer(memoryview(content))
        return bytes(content)


class RawReader(_RawFile):
    """Reads one version. After a fork or a crash of the bridge, it opens the same version again."""

    mode = "rb"

    def __init__(
        self, launcher: Launcher, path: StrPath, version: int | None, get_view: Callable[[], Handle] | None = None
    ) -> None:
        self._launcher, self._get_view = launcher, get_view
        self.info = self._open_version(path, version)
        self.name, self.size = self.info.path, self.info.size

    def _open_version(self, path: StrPath, version: int | None) -> FileInfo:
        view = self._get_view() if self._get_view else None
        handle = Handle(view.bridge if view else self._launcher.get_bridge())
        info = (view or handle.bridge).call_method("open", new_handle=handle.number, path=path, version=version)
        self._handle = handle
        return FileInfo(**info)

    def _get_handle(self) -> Handle:
        if not self._handle.bridge.is_open:
            self._open_version(self.name, self.info.version)
        return self._handle

    def _fill_buffer(self, buffer: memoryview) -> int:
        try:
            return super()._fill_buffer(buffer)
        except BridgeError:
            if self._handle.bridge.lock_numbers:
                raise  # No later call would report that the locks have ended.
            return super()._fill_buffer(buffer)  # Starts another bridge.

    def close(self) -> None:
        self._handle.release()
        super().close()


class RawWriter(_RawFile):
    """Writes a file of a transaction. Its handle outlives close(), for the sake of save_as and commit."""

    mode = "rb+"
    is_append_only = False
    ignores_writes = False
    needs_access_check = False  # Set for a transaction's only file: another operation could free quota.

    def __init__(self, pending: PendingCommit, method: str, path: StrPath, **options: Any) -> None:
        self.pending = pending
        self.name = os.fspath(path)
        self._handle = Handle(pending.handle.bridge)
        self.size = pending.add_operation(method, new_handle=self._handle.number, path=path, **options)

    def writable(self) -> bool:
        return True

    def write(self, buffer: Any) -> int:
        if self.ignores_writes:
            return memoryview(buffer).nbytes
        with self.pending.abort_on_error():
            data = memoryview(buffer).cast("B")
            start = self.size if self.is_append_only else self._offset
            if self.needs_access_check and start + len(data) > max(self.size, _ACCESS_CHECK_SIZE):
                self.needs_access_check = False
                self._handle.call_method("check_write_access", path=self.name, size=start + len(data))
            for chunk, offset in _split_buffer(data, start):
                self._handle.call_method("write", data=chunk, offset=offset, size=len(chunk))
                self._offset = offset + len(chunk)
                self.size = max(self.size, self._offset)
            return len(data)

    def truncate(self, size: int | None = None) -> int:
        with self.pending.abort_on_error():
            size = self._offset if size is None else operator.index(size)
            self._handle.call_method("truncate", size=size)
            self.size = size
            return size

    def commit(self) -> None:
        """Commit a transaction that has no other operation."""
        self.pending.commit(self._handle)

    def require_renamed_version(self) -> None:
        """Make the commit fail if the entry that an earlier rename moves to this file's path changes."""
        # The bridge of an earlier release has no such method.
        with self.pending.abort_on_error(), contextlib.suppress(InvalidArgumentError):
            self._handle.call_method("require_renamed_version")

    def save_as(self, path: StrPath, if_version: int = 0, force: bool = False) -> None:
        self.pending.check_open()
        self._handle.call_method("save_as", path=path, if_version=if_version, force=force)
        self.name = os.fspath(path)
