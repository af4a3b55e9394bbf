"""The reads that Client and View share."""

import abc
import base64
import contextlib
from typing import Any

from ._errors import NotDirectoryError, NotFoundError
from ._info import StrPath


class Tree(abc.ABC):
    """A namespace that can be read: the current one, or a past one."""

    @abc.abstractmethod
    def _call_method(self, method: str, **arguments: Any) -> Any:
        """Execute one request on the namespace."""

    def get_extended_attributes(self, path: StrPath) -> dict[str, bytes]:
        """Return the extended attributes of `path`, which set_attributes changes."""
        encoded = self._call_method("get_extended_attributes", path=path) or {}
        return {name: base64.b64decode(value) for name, value in encoded.items()}

    def resolve_symlinks(self, path: StrPath, *, follow_last: bool = True) -> str:
        """Like os.path.realpath. Without `follow_last`, a symlink in the last component is kept."""
        return str(self._call_method("resolve_symlinks", path=path, follow_last=follow_last))

    def exists(self, path: StrPath) -> bool:
        """Report whether `path` exists. An unreachable cluster raises an exception."""
        with contextlib.suppress(NotFoundError, NotDirectoryError):
            self._call_method("stat", path=path)
            return True
        return False
