"""Exceptions. All of them can be pickled, so they pass from a multiprocessing worker to its parent."""

import errno
from typing import Any

from ._info import FileInfo


class Error(OSError):
    """The base class. Unless it is an OutcomeUnknownError, the failed call committed nothing."""


class ConflictError(Error):
    """The precondition on `path` failed. `current` is the entry that it has, or None if it is absent."""

    path: str = ""
    current: FileInfo | None = None


class AlreadyExistsError(ConflictError, FileExistsError):
    """A path that had to be absent exists."""


class OutcomeUnknownError(Error):
    """The commit may have taken effect. Pass `transaction_id` to Client.resolve."""

    transaction_id: int = 0


class RefusedError(Error):
    """The request did not take effect, and never will."""


class NoQuorumError(RefusedError):
    """No catalog leader answered within the timeout."""


class UnavailableError(RefusedError):
    """The servers were unreachable or overloaded until the timeout."""


class OverloadedError(UnavailableError):
    """The cluster had no capacity for the request, or for the load of this client."""


class LeaseExpiredError(RefusedError):
    """The client was out of contact for longer than lease_ttl. The client itself remains usable."""


class AbortedError(RefusedError):
    """The transaction was closed without committing."""


class NoSpaceError(RefusedError):
    """The cluster is full."""


class QuotaExceededError(RefusedError):
    """The commit would exceed a directory's quota. If the upload was kept, pass `recovery_path` to Client.restore."""

    recovery_path: str | None = None


class PermissionDeniedError(RefusedError, PermissionError):
    """The user's credentials or grants do not allow the request."""


class LockedError(RefusedError, BlockingIOError):
    """Another holder has a conflicting lock."""


class LockLostError(RefusedError):
    """A required lock has lapsed, because the client was out of contact or its lease was ended."""


class NotFoundError(Error, FileNotFoundError):
    """The path or version does not exist."""


class StaleError(Error):
    """The inode that a path starts from has been deleted."""


class IsDirectoryError(Error, IsADirectoryError):
    """The operation needs a file."""


class NotDirectoryError(Error, NotADirectoryError):
    """The path, or one of its parents, is not a directory."""


class NotEmptyError(Error):
    """The directory has entries."""


class InvalidArgumentError(Error, ValueError):
    """An argument is malformed or exceeds a limit."""


class CorruptError(Error):
    """No replica has an intact copy of a block."""


class BridgeError(Error):
    """The client's child process exited. Its open files and transactions are lost; the client starts another."""


# The keys are the values of errcode.Code, which are part of the wire format.
_CLASSES: dict[int, tuple[type[Error], int]] = {
    2: (InvalidArgumentError, errno.EINVAL),
    3: (NotFoundError, errno.ENOENT),
    4: (ConflictError, errno.ESTALE),
    5: (PermissionDeniedError, errno.EACCES),
    7: (NoQuorumError, errno.ETIMEDOUT),
    8: (OutcomeUnknownError, errno.EIO),
    9: (LeaseExpiredError, errno.ESTALE),
    10: (NoSpaceError, errno.ENOSPC),
    11: (QuotaExceededError, errno.EDQUOT),
    12: (UnavailableError, errno.EHOSTUNREACH),
    13: (UnavailableError, errno.ETIMEDOUT),
    14: (OverloadedError, errno.EBUSY),
    15: (UnavailableError, errno.ETIMEDOUT),
    17: (CorruptError, errno.EIO),
    19: (InvalidArgumentError, errno.E2BIG),
    20: (NotDirectoryError, errno.ENOTDIR),
    21: (IsDirectoryError, errno.EISDIR),
    22: (NotEmptyError, errno.ENOTEMPTY),
    23: (AbortedError, errno.ECANCELED),
    24: (StaleError, errno.ESTALE),
    30: (LockedError, errno.EAGAIN),
    31: (LockLostError, errno.ENOLCK),
}


def decode_error(failure: dict[str, Any]) -> Error:
    error_class, error_number = _CLASSES.get(failure["code"], (Error, errno.EIO))
    if error_class is ConflictError and failure["already_exists"]:
        error_class, error_number = AlreadyExistsError, errno.EEXIST
    error = error_class(error_number, failure["message"])
    if isinstance(error, ConflictError):
        error.path = failure["path"]
        error.current = failure["current"] and FileInfo(**failure["current"])
    elif isinstance(error, OutcomeUnknownError):
        error.transaction_id = failure["transaction"]
    elif isinstance(error, QuotaExceededError):
        error.recovery_path = failure["path"] or None
    return error
