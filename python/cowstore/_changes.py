"""The change log."""

import dataclasses
import datetime
from collections.abc import Iterator
from typing import Any, Literal

from ._bridge import Launcher
from ._info import StrPath, convert_time, encode_time


@dataclasses.dataclass(frozen=True)
class Change:
    """What one commit did to one path. `version`, `type` and `size` describe the new or the removed entry.

    The changes of one commit share a `cursor`: resume from it only once `ends_commit` is set. `is_recursive` means that
    the entries below a directory came, went or moved with it, and have no changes of their own.
    """

    cursor: str
    time_ns: int
    user: str
    operation: Literal["added", "modified", "removed", "renamed", "attributes"]
    path: str
    version: int
    type: Literal["file", "directory", "symlink"]
    size: int
    is_recursive: bool
    ends_commit: bool
    old_path: str | None = None

    @property
    def time(self) -> datetime.datetime:
        """time_ns as a datetime in UTC."""
        return convert_time(self.time_ns)


def encode_start(after: str | None, since: datetime.datetime | datetime.timedelta | None) -> dict[str, Any]:
    """Return the arguments of the first request."""
    if after is not None and (since is not None or not after):
        raise ValueError(f"after={after!r} must be a cursor, and excludes since={since!r}")
    if since is None:
        return {"after": after}
    return {"since_us": encode_time("since", since)}


def iterate_changes(launcher: Launcher, path: StrPath, start: dict[str, Any], follow: bool) -> Iterator[Change]:
    """Yield the changes from `start` on, which is a result of encode_start."""
    while True:
        batch = launcher.get_bridge().call_method("read_changes", path=path, follow=follow, **start)
        for change in batch["changes"]:
            yield Change(**change)
        if not follow and batch["cursor"] >= batch["end"]:
            return
        start = {"after": batch["cursor"], "until": None if follow else batch["end"]}
