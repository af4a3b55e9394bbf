"""The state of one transaction, which its files share."""

import contextlib
import errno
from collections.abc import Iterator
from typing import Any

from ._bridge import Bridge, Handle
from ._errors import AbortedError, BridgeError, Error, OutcomeUnknownError
from ._info import FileInfo
from ._interruptions import WriteMonitor


def build_unknown_error(transaction_id: int) -> OutcomeUnknownError:
    error = OutcomeUnknownError(errno.EIO, f"the commit of transaction {transaction_id} got no response")
    error.transaction_id = transaction_id
    return error


class PendingCommit:
    """A transaction in the bridge. Once a change may be incomplete, the transaction is aborted."""

    def __init__(self, bridge: Bridge) -> None:
        self.handle = Handle(bridge)
        self.transaction_id: int = bridge.call_method("begin", new_handle=self.handle.number)
        self.result: list[FileInfo] | None = None
        self.omitted_deletion_count = 0
        self.is_open = True
        self.write_monitors: list[WriteMonitor] = []
        self._is_outcome_unknown = False

    def check_open(self) -> None:
        if self.result is not None:
            raise ValueError(f"transaction {self.transaction_id} has committed")
        if self._is_outcome_unknown:
            raise build_unknown_error(self.transaction_id)
        if not self.is_open:
            raise AbortedError(errno.ECANCELED, f"transaction {self.transaction_id} was aborted, or a write failed")

    def check_writes(self, monitors: list[WriteMonitor]) -> None:
        """Like check_open, but first abort if a write was interrupted."""
        if any(monitor.has_unfinished_call for monitor in monitors):
            self.abort()
        self.check_open()

    @contextlib.contextmanager
    def abort_on_error(self) -> Iterator[None]:
        try:
            self.check_open()
            yield
        except BaseException:
            self.abort()
            raise

    def add_operation(self, method: str, **arguments: Any) -> Any:
        """Stage an operation. One that is rejected has no effect, whereas an interrupted one may have been staged."""
        self.check_open()
        try:
            return self.handle.call_method(method, **arguments)
        except BaseException as error:
            if not isinstance(error, Error):
                self.abort()
            raise

    def commit(self, only_file: Handle | None = None, method: str = "commit", **arguments: Any) -> list[FileInfo]:
        """Commit. If a quota refuses `only_file`, the bridge keeps it as a deleted entry."""
        self.check_writes(self.write_monitors)
        bridge = self.handle.bridge
        bridge.check_open()
        # The bridge keeps the result under this handle for Client.resolve, in case the call is interrupted.
        result_handle = next(bridge.handle_numbers)
        self._is_outcome_unknown = True
        try:
            result = (only_file or self.handle).call_method(method, new_handle=result_handle, **arguments)
            self.result = [FileInfo(**entry) for entry in result["files"]]
            self.omitted_deletion_count = result["omitted_deletion_count"]
        except BridgeError as error:
            raise build_unknown_error(self.transaction_id) from error
        except Error as error:
            self._is_outcome_unknown = isinstance(error, OutcomeUnknownError)
            bridge.release_handle(result_handle)
            raise
        bridge.release_handle(result_handle)
        self.abort()
        return self.result

    def abort(self) -> None:
        """Release the transaction. That does not undo or interrupt a commit."""
        self.is_open = False
        self.handle.release()
