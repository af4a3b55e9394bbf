"""The descriptions of snapshots, and of what differs between two trees."""

import dataclasses
import datetime
from typing import Literal

from ._info import convert_time


@dataclasses.dataclass(frozen=True)
class Snapshot:
    """A named, immutable state of the directory at `path`. `held_bytes` bounds the data that only snapshots keep."""

    id: int
    path: str
    name: str
    created_time_ns: int
    expiry_time_ns: int | None
    user: str
    held_bytes: int
    is_scheduled: bool

    @property
    def created_time(self) -> datetime.datetime:
        """created_time_ns as a datetime in UTC."""
        return convert_time(self.created_time_ns)


@dataclasses.dataclass(frozen=True)
class SnapshotSchedule:
    """A result of Client.schedule_snapshots. `last_error` says why the last snapshot could not be taken."""

    path: str
    interval_ns: int
    keep: int
    user: str
    last_error: str | None = None


@dataclasses.dataclass(frozen=True)
class Difference:
    """One entry in which two trees differ. A removed `path`, and the `old_path` of a rename, are in the old tree."""

    path: str
    change: Literal["added", "modified", "removed", "renamed"]
    type: Literal["file", "directory", "symlink"]
    old_path: str | None = None


@dataclasses.dataclass(frozen=True)
class PurgeResult:
    """What Client.purge has erased, and the `snapshots` that still hold some of the path's former data."""

    version_count: int
    logical_bytes: int
    snapshots: list[Snapshot]


def encode_duration(name: str, duration: datetime.timedelta) -> int:
    """Return the nanoseconds of the argument `name`, which must be a positive timedelta."""
    if not isinstance(duration, datetime.timedelta):
        raise TypeError(f"{name} must be a timedelta, not {type(duration).__name__}")
    if duration <= datetime.timedelta(0):
        raise ValueError(f"{name}={duration} must be positive")
    return duration // datetime.timedelta(microseconds=1) * 1000
