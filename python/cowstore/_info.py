"""The description of a directory entry."""

import dataclasses
import datetime
import os
from typing import Literal, Union

StrPath = Union[str, "os.PathLike[str]"]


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

    @property
    def modified_time(self) -> datetime.datetime:
        """modified_time_ns as a datetime in UTC."""
        return datetime.datetime.fromtimestamp(self.modified_time_ns / 1e9, datetime.timezone.utc)
