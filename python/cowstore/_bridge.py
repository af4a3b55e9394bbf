"""Calls to the `cowstore bridge` child process, which runs the Go library. See docs/internals/formats/bridge.md."""

import contextlib
import errno
import itertools
import json
import mmap
import os
import socket
import subprocess
import threading
import weakref
from typing import Any, SupportsIndex

from ._errors import BridgeError, decode_error

PROTOCOL_VERSION = 2
BUFFER_SIZE = 4 << 20
_RECEIVE_SIZE = 64 << 10
_BUNDLED_BINARY = os.path.join(os.path.dirname(__file__), "bin", "cowstore")

# Held while a bridge starts, and across a fork, so that a forked child inherits only registered control sockets.
_start_lock = threading.RLock()
_bridges: "weakref.WeakSet[Bridge]" = weakref.WeakSet()


def _encode_argument(value: Any) -> str | int:
    """Convert a path object, or an integer of a library such as NumPy."""
    if isinstance(value, os.PathLike):
        return os.fsdecode(value)
    if isinstance(value, SupportsIndex):
        return int(value)
    raise TypeError(f"expected str, os.PathLike or int, not {type(value).__name__}")


def _encode_message(message: dict[str, Any]) -> bytes:
    # Without ensure_ascii, a path with a lone surrogate fails here. As an escape, Go would replace it with U+FFFD.
    return json.dumps(message, ensure_ascii=False, default=_encode_argument).encode()


def _exchange_messages(connection: socket.socket, request: bytes) -> Any:
    connection.sendall(request, socket.MSG_NOSIGNAL)
    response = bytearray()
    while not response.endswith(b"\n"):
        chunk = connection.recv(_RECEIVE_SIZE)
        if not chunk:
            raise ConnectionResetError(errno.ECONNRESET, "`cowstore bridge` closed the connection")
        response += chunk
    return json.loads(response)


def _get_result(response: dict[str, Any]) -> Any:
    if "error" in response:
        raise decode_error(response["error"])
    return response["result"]


class _Channel:
    """A socket and a shared memory buffer, which carry one call at a time."""

    def __init__(self, control: socket.socket) -> None:
        # A forked child that inherited remote_socket would hide the exit of the bridge.
        with _start_lock:
            self.socket, remote_socket = socket.socketpair()
            self.socket.settimeout(None)
            weakref.finalize(self, self.socket.close)
            with remote_socket:
                socket.send_fds(control, [_encode_message({"buffer_size": BUFFER_SIZE})], [remote_socket.fileno()])
        # The bridge creates the memory file, because some builds of Python, such as conda's, lack os.memfd_create.
        _, descriptors, _, _ = socket.recv_fds(self.socket, 1, 1)
        if not descriptors:
            raise ConnectionResetError(errno.ECONNRESET, "`cowstore bridge` sent no shared memory")
        with open(descriptors[0], "r+b", buffering=0) as memory:
            self.buffer = memoryview(mmap.mmap(memory.fileno(), BUFFER_SIZE))


def _stop_process(process: "subprocess.Popen[bytes]", control: socket.socket, parent_pid: int) -> None:
    with control:
        if os.getpid() == parent_pid:
            control.shutdown(socket.SHUT_RDWR)
            process.wait()
        else:
            # Only the parent can wait for the process. poll() notices that, which prevents a ResourceWarning.
            process.poll()


class Bridge:
    """One child process. It exits when its control socket closes, so it does not outlive this process."""

    def __init__(self, settings: dict[str, Any]) -> None:
        self._idle_channels: list[_Channel] = []
        self.handle_numbers = itertools.count(1)
        self._control, remote_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._control.settimeout(None)
        with remote_socket:
            command = [os.environ.get("COWSTORE_BINARY", _BUNDLED_BINARY), "bridge"]
            # In its own session, the process does not receive the terminal's SIGINT.
            process = subprocess.Popen(
                command, stdin=remote_socket.fileno(), stdout=subprocess.DEVNULL, start_new_session=True
            )
        self._finalizer = weakref.finalize(self, _stop_process, process, self._control, os.getpid())
        self.lock_numbers: set[int] = set()
        self.pid = process.pid
        self.parent_pid = os.getpid()
        _bridges.add(self)
        try:
            hello = _encode_message({"protocol_version": PROTOCOL_VERSION, **settings})
            _get_result(_exchange_messages(self._control, hello))
        except BaseException:
            self.close()
            raise

    @property
    def is_open(self) -> bool:
        return self._finalizer.alive

    def check_open(self) -> None:
        if not self.is_open:
            raise BridgeError(errno.EBADF, "the client was closed, its child process exited, or this process is a fork")

    def close(self) -> None:
        """Stop the process and wait for it. In a forked child, only close the inherited descriptors."""
        self._finalizer()
        self._idle_channels.clear()

    def call_method(
        self, method: str, data: memoryview | None = None, output: memoryview | None = None, **arguments: Any
    ) -> Any:
        """Execute one request, which sends `data` or fills `output`. Each is at most BUFFER_SIZE bytes."""
        request = _encode_message({"method": method, **arguments})
        self.check_open()
        try:
            response = self._send_request(request, data, output)
        except ConnectionError as error:
            self.close()
            raise BridgeError(errno.EIO, f"`cowstore bridge` (pid={self.pid}) exited during {method!r}") from error
        return _get_result(response)

    def _send_request(self, request: bytes, data: memoryview | None, output: memoryview | None) -> Any:
        try:
            channel = self._idle_channels.pop()
        except IndexError:
            channel = _Channel(self._control)
        try:
            if data is not None:
                channel.buffer[: len(data)] = data
            response = _exchange_messages(channel.socket, request)
        except BaseException:
            # The response may still arrive and the buffer may still be in use, so the channel is never reused.
            with channel.socket:
                channel.socket.shutdown(socket.SHUT_RDWR)
            raise
        if output is not None and "error" not in response:
            output[:] = channel.buffer[: len(output)]
        self._idle_channels.append(channel)
        return response

    def release_handle(self, number: int) -> None:
        """Send one packet and take no lock, because a finalizer may run in the middle of any other call."""
        with contextlib.suppress(OSError):  # A process that has exited holds no objects.
            self._control.send(_encode_message({"release": number}), socket.MSG_NOSIGNAL)


class Handle:
    """A reader, file or transaction in a bridge. Garbage collection releases it."""

    def __init__(self, bridge: Bridge) -> None:
        self.bridge = bridge
        self.number = next(bridge.handle_numbers)
        self.release = weakref.finalize(self, bridge.release_handle, self.number)

    def call_method(self, method: str, **arguments: Any) -> Any:
        return self.bridge.call_method(method, handle=self.number, **arguments)


class Launcher:
    """Provides a client's bridge, and starts a new one after a fork or a crash."""

    def __init__(self, settings: dict[str, Any]) -> None:
        self._settings = settings
        self._bridge: Bridge | None = None
        self._is_closed = False

    def __reduce__(self) -> tuple[Any, ...]:
        return Launcher, (self._settings,)

    def get_bridge(self) -> Bridge:
        with _start_lock:
            if self._is_closed:
                raise ValueError("the client is closed")
            if self._bridge is None or not self._bridge.is_open:
                self._bridge = Bridge(self._settings)
            return self._bridge

    def close(self) -> None:
        with _start_lock:
            self._is_closed = True
        if self._bridge is not None:
            self._bridge.close()


def _close_inherited_bridges() -> None:
    _start_lock.release()
    for bridge in list(_bridges):
        bridge.close()


# The first finalizer registers the exit handler of weakref, which stops the bridges. Later handlers run before it.
weakref.finalize(Bridge, int).detach()
os.register_at_fork(
    before=_start_lock.acquire, after_in_parent=_start_lock.release, after_in_child=_close_inherited_bridges
)
