"""Transactions over several paths."""

import contextlib
import os
from typing import Any, overload

from ._commit import PendingCommit
from ._errors import NotFoundError
from ._files import BinaryWriteMode, BinaryWriter, TextWriteMode, TextWriter, flush_wrappers, parse_mode
from ._info import FileInfo, StrPath
from ._lock import Lock
from ._operations import Operations
from ._raw import RawWriter

_OPEN_METHODS = {"w": "replace", "x": "create", "r+": "edit"}


def _open_raw_writer(pending: PendingCommit, path: StrPath, mode: str, **options: Any) -> RawWriter:
    access = parse_mode(mode)
    if access == "r":
        raise ValueError(f"mode={mode!r} does not write; read with Client.open")
    if access != "a":
        return RawWriter(pending, _OPEN_METHODS[access], path, **options)
    try:
        raw = RawWriter(pending, "edit", path, **options)
    except NotFoundError:
        if options["if_version"]:
            raise
        raw = RawWriter(pending, "create", path)
    raw.is_append_only = True
    raw.seek(0, os.SEEK_END)
    return raw


def open_writer(
    pending: PendingCommit,
    path: StrPath,
    mode: str,
    text_options: tuple[str, str | None, str | None],
    *,
    commits_on_close: bool,
    **options: Any,
) -> BinaryWriter | TextWriter:
    """Add a file to `pending`. `text_options` holds the encoding, errors and newline arguments of a text mode."""
    file = BinaryWriter(_open_raw_writer(pending, path, mode, **options), commits_on_close)
    with pending.abort_on_error():
        return file if "b" in mode else TextWriter(file, *text_options)


def _get_buffer(file: BinaryWriter | TextWriter) -> BinaryWriter:
    return file.buffer if isinstance(file, TextWriter) else file


class Transaction(Operations[None]):
    """Operations that commit in order, all or none. Client.begin returns one.

    A `with` block commits at its end, and aborts if it raises. A failed write aborts the transaction, as does an
    exception that leaves the `with` block of one of its files.
    """

    def __init__(self, pending: PendingCommit) -> None:
        self._pending = pending
        self._files: list[BinaryWriter | TextWriter] = []
        self._is_aborted_by_caller = False

    @property
    def id(self) -> int:
        """The argument for Client.resolve."""
        return self._pending.transaction_id

    @property
    def committed(self) -> list[FileInfo]:
        """The entry that each operation wrote or removed. It is empty until the commit."""
        return self._pending.result or []

    @property
    def omitted_deletion_count(self) -> int:
        """After the commit, the number of earlier deletions that a recursive restore has not undone."""
        return self._pending.omitted_deletion_count

    def __enter__(self) -> "Transaction":
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        try:
            if exception_type is None and self._pending.result is None and not self._is_aborted_by_caller:
                self.commit()
        finally:
            self.abort()

    def commit(self) -> list[FileInfo]:
        """Publish every operation, including the files that are still open.

        After ConflictError, NoQuorumError, OverloadedError, QuotaExceededError, LockLostError or StaleError it can be
        called again, perhaps after save_as.
        """
        with contextlib.ExitStack() as locks:
            with self._pending.abort_on_error():
                buffers = [_get_buffer(file) for file in self._files if not file.closed]
                # A wrapper takes its own lock before that of its file.
                flush_wrappers([buffer for buffer in buffers if buffer._may_be_wrapped])
                for file in self._files:
                    locks.enter_context(_get_buffer(file)._write_lock)
                    if not file.closed:
                        file.flush()
            result = self._pending.commit()
            self._close_files()
        return result

    def require_locks(self, *locks: Lock) -> None:
        """Make the commit raise LockLostError if one of the exclusive `locks` has lapsed. It replaces earlier calls."""
        numbers = [lock._get_handle_number(self._pending.handle.bridge) for lock in locks]
        self._pending.add_operation("require_locks", locks=numbers)

    def abort(self) -> None:
        """Discard the operations. It does not undo a commit."""
        self._is_aborted_by_caller = True
        self._pending.abort()
        self._close_files()

    def _close_files(self) -> None:
        for file in self._files:
            _get_buffer(file).raw.close()
        self._files.clear()

    @overload
    def open(
        self,
        path: StrPath,
        mode: BinaryWriteMode,
        *,
        if_version: int | None = None,
        force: bool = False,
        merge: bool = False,
    ) -> BinaryWriter:
        ...

    @overload
    def open(
        self,
        path: StrPath,
        mode: TextWriteMode,
        *,
        if_version: int | None = None,
        force: bool = False,
        encoding: str = "utf-8",
        errors: str | None = None,
        newline: str | None = None,
    ) -> TextWriter:
        ...

    def open(
        self,
        path: StrPath,
        mode: str,
        *,
        if_version: int | None = None,
        force: bool = False,
        merge: bool = False,
        encoding: str = "utf-8",
        errors: str | None = None,
        newline: str | None = None,
    ) -> BinaryWriter | TextWriter:
        """Open `path` for writing. Its base is the committed state, without this transaction's earlier operations."""
        file = open_writer(
            self._pending,
            path,
            mode,
            (encoding, errors, newline),
            commits_on_close=False,
            if_version=if_version,
            force=force,
            merge=merge,
        )
        self._files.append(file)
        return file

    def open_clone(
        self,
        source: StrPath,
        path: StrPath,
        *,
        version: int | None = None,
        if_version: int | None = None,
        force: bool = False,
    ) -> BinaryWriter:
        """Like clone, but return the new file so that it can be patched before the commit."""
        raw = RawWriter(
            self._pending, "clone", path, source=source, version=version, if_version=if_version, force=force
        )
        file = BinaryWriter(raw, commits_on_close=False)
        self._files.append(file)
        return file

    def _apply_operation(self, method: str, **arguments: Any) -> None:
        self._pending.add_operation(method, **arguments)
