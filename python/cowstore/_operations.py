"""The operations on directory entries that Client and Transaction share."""

import abc
import base64
from collections.abc import Mapping
from typing import Any, Generic, TypeVar

from ._info import StrPath

Result = TypeVar("Result")


class Operations(abc.ABC, Generic[Result]):
    """A Client commits each operation and returns its FileInfo. A Transaction stages it and returns None.

    A destination must be absent, unless `if_version` names its current version or `force` is set. Missing parent
    directories are created.
    """

    @abc.abstractmethod
    def _apply_operation(self, method: str, **arguments: Any) -> Result:
        """Commit or stage one operation."""

    def clone(
        self,
        source: StrPath,
        path: StrPath,
        *,
        version: int | None = None,
        if_version: int | None = None,
        force: bool = False,
    ) -> Result:
        """Make `path` a copy of the file `source`, or of its retained `version`, without copying data."""
        return self._apply_operation(
            "copy", source=source, path=path, version=version, if_version=if_version, force=force
        )

    def rename(self, source: StrPath, path: StrPath, *, if_version: int | None = None, force: bool = False) -> Result:
        """Move `source` to `path`. Replacing a file adds a version to its history."""
        return self._apply_operation("rename", source=source, path=path, if_version=if_version, force=force)

    def remove(self, path: StrPath, *, recursive: bool = False, if_version: int | None = None) -> Result:
        """Delete a file, a symlink or an empty directory, or with `recursive` a whole directory."""
        return self._apply_operation("remove", path=path, recursive=recursive, if_version=if_version)

    def restore(self, path: StrPath, *, version: int | None = None, recursive: bool = False) -> Result:
        """Make `version` current again: by default the last one of a deleted entry, or else the previous one."""
        return self._apply_operation("restore", path=path, version=version, recursive=recursive)

    def mkdir(self, path: StrPath, *, exist_ok: bool = False) -> Result:
        """Create a directory."""
        return self._apply_operation("mkdir", path=path, force=exist_ok)

    def symlink(self, target: StrPath, path: StrPath, *, force: bool = False) -> Result:
        """Create a symlink to `target` at `path`."""
        return self._apply_operation("symlink", source=target, path=path, force=force)

    def set_attributes(
        self,
        path: StrPath,
        *,
        permissions: int | None = None,
        modified_time_ns: int | None = None,
        uid: int | None = None,
        gid: int | None = None,
        extended_attributes: Mapping[str, bytes | None] | None = None,
    ) -> Result:
        """Change attributes without adding a version. A value of None in `extended_attributes` removes that name."""
        if any(value is not None and not 0 <= value < 2**32 - 1 for value in (uid, gid)):
            raise ValueError(f"uid={uid} and gid={gid} must be from 0 to {2**32 - 2}")
        encoded = {
            name: None if value is None else base64.b64encode(value).decode()
            for name, value in (extended_attributes or {}).items()
        }
        return self._apply_operation(
            "set_attributes",
            path=path,
            permissions=permissions,
            modified_time_ns=modified_time_ns,
            uid=uid,
            gid=gid,
            extended_attributes=encoded,
        )
