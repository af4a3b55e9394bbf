"""Advisory locks, which also exclude flock and POSIX locks on every mount."""

import contextlib
import dataclasses
import errno
from typing import Literal

from ._bridge import Bridge, Handle
from ._errors import Error, LockLostError


@dataclasses.dataclass(frozen=True)
class LockInfo:
    """One locked range. A `length` of 0 extends past the end of the file."""

    path: str
    mode: Literal["shared", "exclusive"]
    kind: Literal["library", "flock", "posix"]
    offset: int
    length: int
    lease: int
    user: str
    host: str
    process_id: int = 0


class Lock:
    """A held lock, from Client.lock. It ends with release(), its `with` block, or the client's lease."""

    def __init__(self, handle: Handle) -> None:
        self._handle = handle
        self._is_held = True
        handle.release.detach()  # Garbage collection must not unlock.
        handle.bridge.lock_numbers.add(handle.number)

    def __enter__(self) -> "Lock":
        return self

    def __exit__(self, *_: object) -> None:
        self.release()

    def release(self) -> None:
        """Unlock. It is idempotent, and has no effect in a forked child.

        It raises no Error, which would misreport a commit under the lock. The client completes an unanswered release in
        the background.
        """
        was_held, self._is_held = self._is_held, False
        self._handle.bridge.lock_numbers.discard(self._handle.number)
        if was_held and self._handle.bridge.is_open:
            try:
                with contextlib.suppress(Error):
                    self._handle.call_method("unlock")
            finally:
                self._handle.bridge.release_handle(self._handle.number)

    def _get_handle_number(self, bridge: Bridge) -> int:
        if not self._is_held or self._handle.bridge is not bridge:
            raise LockLostError(errno.ENOLCK, "the lock was released, or belongs to another client or process")
        return self._handle.number
