"""The description of a directory entry."""

import dataclasses
import datetime
import os
from typing import Literal, Union

StrPath = Union[str, "os.PathLike[str]"]


def convert_time(time_ns: int) -> datetime.datetime:
    """Return Unix nanoseconds as a datetime in UTC."""
    return datetime.datetime.fromtimestamp(time_ns / 1e9, datetime.timezone.utc)


def encode_time(name: str, time: datetime.datetime | datetime.timedelta) -> int:
    """Return the Unix microseconds of the argument `name`, which is a time or a duration before now."""
    if isinstance(time, datetime.timedelta):
        time = datetime.datetime.now(datetime.timezone.utc) - time
    if not isinstance(time, datetime.datetime):
        raise TypeError(f"{name} must be a datetime or a timedelta, not {type(time).__name__}")
    return round(time.timestamp() * 1e6)


@dataclasses.dataclass(frozen=True)
class FileInfo:
    """A directory entry at one version. Versions are unique in the cluster and grow with each commit."""

    path: str
    type: Literal["file", "directory", "symlink"]
    version: int
    size: int
    permissions: int
    modified_time_ns: int
    owner: str
    author: str
    symlink_target: str
    block_size: int
    changed_time_ns: int = 0
    commit_time_ns: int = 0
    is_deleted: bool = False
    uid: int | None = None
    gid: int | None = None

    @property
    def modified_time(self) -> datetime.datetime:
        """modified_time_ns as a datetime in UTC."""
        return convert_time(self.modified_time_ns)

    @property
    def changed_time(self) -> datetime.datetime:
        """When the content, the attributes, the name or a directory's entries last changed. No client can set it."""
        return convert_time(self.changed_time_ns)

    @property
    def commit_time(self) -> datetime.datetime:
        """When this version was committed. No client can set it."""
        return convert_time(self.commit_time_ns)
