"""A call that follows a failure or an interruption reports the true outcome."""

import contextlib
import gc
import io
import os
import signal
import socket
import sys
import threading
import types
from collections.abc import Iterator
from typing import Any

import pytest
from support import get_bridge_pid, list_thread_states, read_file, run_command, wait_until, write_file

import cowstore
from cowstore import Client
from cowstore._bridge import Bridge

LINES = b"".join(b"%99d\n" % index for index in range(50_000))


@contextlib.contextmanager
def inject_error(method: str, error: type[BaseException], is_executed: bool = False) -> Iterator[None]:
    """Make the bridge calls whose name contains `method` raise `error`, in place of their request or their response."""
    call_method = Bridge.call_method

    def call_or_fail(bridge: Bridge, name: str, **arguments: Any) -> Any:
        if method not in name:
            return call_method(bridge, name, **arguments)
        if is_executed:
            with contextlib.suppress(cowstore.Error):
                call_method(bridge, name, **arguments)
        raise error

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Bridge, "call_method", call_or_fail)
        yield


@pytest.mark.parametrize("mode, content", [("wb", b"mine"), ("w", "mine")])
def test_save_as_after_a_conflict_of_close(client: Client, path: str, mode: Any, content: Any) -> None:
    try:
        with client.open(path, mode) as file:
            file.write(content)
            write_file(client, path, b"theirs")
    except cowstore.ConflictError:
        file.save_as(path + ".conflict")
        file.close()
    assert read_file(client, path + ".conflict") == b"mine"


def test_repeated_close_reports_the_failure(client: Client, path: str) -> None:
    file = client.open(path, "wb")
    with inject_error("commit", cowstore.NoQuorumError), pytest.raises(cowstore.NoQuorumError):
        file.close()
    with pytest.raises(cowstore.AbortedError):
        file.close()
    with pytest.raises(cowstore.AbortedError):
        file.save_as(path + ".other")


def test_close_fails_if_a_collected_wrapper_aborted_the_file(client: Client, path: str) -> None:
    file = client.open(path, "wb")
    with pytest.warns(RuntimeWarning):
        io.TextIOWrapper(file, "utf-8").write("partial")
    with pytest.raises(cowstore.AbortedError):
        file.close()


@pytest.mark.parametrize("base, method", [(object, "__del__"), (io.IOBase, "close")])
def test_finalizer_of_a_wrapper_commits_nothing(client: Client, path: str, base: type, method: str) -> None:
    file = client.open(path, "wb")

    def close_file(self: object) -> None:
        with contextlib.suppress(cowstore.AbortedError):
            file.close()

    close_file.__code__ = close_file.__code__.replace(co_name=method)
    with pytest.warns(RuntimeWarning):
        type("Wrapper", (base,), {method: close_file})()
    assert not client.exists(path)


def test_file_that_outlives_its_client_gives_a_warning(path: str) -> None:
    with Client() as client:
        file = client.open(path, "wb")
    with pytest.warns(RuntimeWarning, match="not committed"):
        del file


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_interruption_at_the_entry_of_a_write_aborts(client: Client, path: str, is_wrapped: bool) -> None:
    file = io.TextIOWrapper(client.open(path, "wb"), "utf-8") if is_wrapped else client.open(path, "w")

    def interrupt_call(frame: types.FrameType, event: str, _: object) -> None:
        if event == "call" and frame.f_globals["__name__"].startswith("cowstore."):
            raise KeyboardInterrupt

    gc.collect()
    with pytest.raises(KeyboardInterrupt):
        sys.setprofile(interrupt_call)
        file.write(LINES.decode())
    with pytest.raises(cowstore.AbortedError):
        file.close()


@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_failed_read_keeps_the_offset(client: Client, path: str, mode: Any) -> None:
    write_file(client, path, LINES)
    with client.open(path, mode) as file:
        file.read(16)
        for method, argument in ("read", len(LINES)), ("readinto", bytearray(len(LINES))), ("readlines", -1):
            with inject_error("read", cowstore.UnavailableError), pytest.raises(cowstore.UnavailableError):
                getattr(file, method)(argument)
        assert file.tell() == 16
        assert file.read() == LINES[16:]


def test_failed_line_iteration_keeps_the_offset(client: Client, path: str) -> None:
    write_file(client, path, LINES)
    with client.open(path, "rb") as file:
        lines = [next(file)]
        with inject_error("read", cowstore.UnavailableError), pytest.raises(cowstore.UnavailableError):
            lines.extend(file)
        assert b"".join([*lines, *file]) == LINES


def test_line_iteration_makes_few_python_calls(client: Client, path: str) -> None:
    write_file(client, path, b"line\n" * 10_000)
    events: list[str] = []
    with client.open(path, "rb") as file:
        sys.setprofile(lambda frame, event, argument: events.append(event))
        try:
            line_count = len(list(file))
        finally:
            sys.setprofile(None)
    assert events.count("call") < 2.1 * line_count


def test_text_reader_needs_a_seek_after_a_failed_read(client: Client, path: str) -> None:
    write_file(client, path, LINES)
    with client.open(path) as file:
        first_line = file.readline()
        with inject_error("read", cowstore.UnavailableError), pytest.raises(cowstore.UnavailableError):
            file.read(len(LINES))
        with pytest.raises(cowstore.Error, match="seek"):
            file.readline()
        file.seek(0)
        assert file.readline() == first_line


def test_reader_hides_a_crash_of_the_bridge(client: Client, path: str) -> None:
    write_file(client, path, LINES)
    with client.open(path, "rb") as file:
        header, pid = file.read(16), get_bridge_pid(client)
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: list_thread_states(pid) <= {"Z"})
        assert header + file.read(len(LINES)) == LINES


def test_kept_upload_is_not_resolved_as_committed(client: Client, path: str) -> None:
    run_command(os.environ["COWSTORE_BINARY"], "quota", "set", path, "1")
    file = client.open(path + "/frame", "wb")
    file.write(b"large")
    with inject_error("commit", KeyboardInterrupt, is_executed=True), pytest.raises(KeyboardInterrupt):
        file.close()
    with pytest.raises(cowstore.AbortedError, match="recovered"):
        client.resolve(file.transaction_id)
    # The catalog drops the result at the next renewal.
    with Client() as other, pytest.raises((cowstore.AbortedError, cowstore.OutcomeUnknownError)):
        other.resolve(file.transaction_id)


def test_interrupted_refusal_is_resolved_by_the_bridge(client: Client, path: str) -> None:
    file = client.open(path, "w")
    write_file(client, path, b"theirs")
    with inject_error("commit", KeyboardInterrupt, is_executed=True), pytest.raises(KeyboardInterrupt):
        file.close()
    with pytest.raises(cowstore.AbortedError, match=path):
        client.resolve(file.transaction_id)


def test_directory_clone_can_be_resolved(client: Client, path: str) -> None:
    client.mkdir(path + "/shot")
    with inject_error("clone", cowstore.BridgeError, is_executed=True):
        with pytest.raises(cowstore.OutcomeUnknownError) as raised:
            client.clone_directory(path + "/shot", path + "/copy")
    with inject_error("resolve", cowstore.BridgeError), pytest.raises(cowstore.OutcomeUnknownError):
        client.resolve(raised.value.transaction_id)
    assert [entry.path for entry in client.resolve(raised.value.transaction_id)] == [path + "/copy"]


def test_failed_unlock_does_not_replace_the_outcome(client: Client, path: str) -> None:
    write_file(client, path, b"")
    with inject_error("unlock", cowstore.NoQuorumError), pytest.raises(cowstore.OutcomeUnknownError), client.lock(path):
        raise cowstore.OutcomeUnknownError
    wait_until(lambda: not client.list_locks(path))


def test_unreferenced_lock_stays_held(client: Client, path: str) -> None:
    write_file(client, path, b"")
    client.lock(path, length=1)
    # The bridge handles releases in order, so this one follows any release of the first lock.
    with inject_error("unlock", KeyboardInterrupt), pytest.raises(KeyboardInterrupt):
        client.lock(path, offset=1).release()
    wait_until(lambda: all(held.offset == 0 for held in client.list_locks(path)))
    assert len(client.list_locks(path)) == 1


def test_range_lock_follows_a_save_by_rename(client: Client, path: str) -> None:
    write_file(client, path, b"old")
    write_file(client, path + ".new", b"new")
    locks = []
    waiter = threading.Thread(target=lambda: locks.append(client.lock(path, length=100)))
    with Client() as holder, holder.lock(path, length=100):
        waiter.start()
        waiter.join(0.5)
        holder.rename(path + ".new", path, force=True)
    waiter.join()
    with locks[0], pytest.raises(cowstore.LockedError):
        client.lock(path, length=100, blocking=False)


def test_fork_waits_until_a_new_channel_is_sent(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    send_descriptors = socket.send_fds

    def fork_and_wait() -> None:
        os.waitpid(os.fork() or os._exit(0), 0)

    forker = threading.Thread(target=fork_and_wait)

    def send_during_fork(*arguments: Any) -> int:
        forker.start()
        forker.join(0.5)
        assert forker.is_alive(), "the child has inherited the bridge's end of the channel"
        return send_descriptors(*arguments)

    monkeypatch.setattr(socket, "send_fds", send_during_fork)
    client.stat("/")
    forker.join()
