"""The client of cowstore, a distributed store for large files with copy-on-write versions. Start with Client."""

from ._changes import Change
from ._client import Client
from ._errors import (
    AbortedError,
    AlreadyExistsError,
    BridgeError,
    ConflictError,
    CorruptError,
    Error,
    InvalidArgumentError,
    IsDirectoryError,
    LeaseExpiredError,
    LockedError,
    LockLostError,
    NoQuorumError,
    NoSpaceError,
    NotDirectoryError,
    NotEmptyError,
    NotFoundError,
    OutcomeUnknownError,
    OverloadedError,
    PermissionDeniedError,
    QuotaExceededError,
    RefusedError,
    StaleError,
    UnavailableError,
)
from ._files import BinaryReader, BinaryWriter, TextWriter
from ._info import FileInfo
from ._lock import Lock, LockInfo
from ._snapshots import Difference, PurgeResult, Snapshot, SnapshotSchedule
from ._transaction import Transaction
from ._version import read_version
from ._view import View

__version__ = read_version()

__all__ = [
    "AbortedError",
    "AlreadyExistsError",
    "BinaryReader",
    "BinaryWriter",
    "BridgeError",
    "Change",
    "Client",
    "ConflictError",
    "CorruptError",
    "Difference",
    "Error",
    "FileInfo",
    "InvalidArgumentError",
    "IsDirectoryError",
    "LeaseExpiredError",
    "Lock",
    "LockInfo",
    "LockLostError",
    "LockedError",
    "NoQuorumError",
    "NoSpaceError",
    "NotDirectoryError",
    "NotEmptyError",
    "NotFoundError",
    "OutcomeUnknownError",
    "OverloadedError",
    "PermissionDeniedError",
    "PurgeResult",
    "QuotaExceededError",
    "RefusedError",
    "Snapshot",
    "SnapshotSchedule",
    "StaleError",
    "TextWriter",
    "Transaction",
    "UnavailableError",
    "View",
]
