"""Forks, signals, and the lifetime of the bridge process."""

import concurrent.futures
import contextlib
import gc
import multiprocessing
import os
import random
import signal
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator

import pytest
from support import TIMEOUT_SECONDS, get_bridge_pid, list_thread_states, read_file, wait_until, write_file

import cowstore
from cowstore import Client

FORK = multiprocessing.get_context("fork")
CONTENT = random.Random(3).randbytes(2 << 20)


def run_forked(target: Callable[[], None]) -> int | None:
    process = FORK.Process(target=target, daemon=True)
    process.start()
    wait_until(lambda: not process.is_alive())
    return process.exitcode


@contextlib.contextmanager
def pause_bridge(client: Client) -> Iterator[None]:
    pid = get_bridge_pid(client)
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: list_thread_states(pid) == {"T"})
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def interrupt_call(client: Client, call: Callable[[], object]) -> None:
    """Send SIGINT once `call` waits for the bridge. The thread that sends it runs only if `call` releases the GIL."""
    thread_id = threading.get_ident()

    def send_interrupt() -> None:
        wait_until(lambda: sys._current_frames()[thread_id].f_code.co_name == "_exchange_messages")
        signal.pthread_kill(thread_id, signal.SIGINT)

    with pause_bridge(client), concurrent.futures.ThreadPoolExecutor() as pool, pytest.raises(KeyboardInterrupt):
        pool.submit(send_interrupt)
        call()


@pytest.fixture(autouse=True)
def install_interrupt_handler() -> None:
    """A shell starts a background job with SIGINT ignored, and Python then installs no handler."""
    signal.signal(signal.SIGINT, signal.default_int_handler)


def test_forked_child_uses_the_inherited_client_and_reader(client: Client, path: str) -> None:
    write_file(client, path, CONTENT)
    with client.open(path, "rb") as reader:
        reader.read(10)
        write_file(client, path, b"newer")

        def use_inherited_objects() -> None:
            assert reader.read() == CONTENT[10:]
            write_file(client, path, b"child")
            reader.close()
            client.close()

        assert run_forked(use_inherited_objects) == 0
        assert reader.read() == CONTENT[10:]
    assert read_file(client, path) == b"child"


def test_forked_child_cannot_finish_an_inherited_writer(client: Client, path: str) -> None:
    with client.open(path, "wb") as writer:
        writer.write(b"first")

        def close_inherited_writer() -> None:
            with pytest.raises(cowstore.BridgeError):
                writer.close()

        assert run_forked(close_inherited_writer) == 0
        assert not client.exists(path)
        writer.write(b" second")
    assert read_file(client, path) == b"first second"


def test_fork_while_other_threads_start_clients_and_read(client: Client, path: str) -> None:
    write_file(client, path, CONTENT)

    def check_content() -> None:
        with Client() as own_client:
            assert read_file(own_client, path) == read_file(client, path) == CONTENT

    threads = [threading.Thread(target=check_content) for _ in range(10)]
    for thread in threads:
        thread.start()
        assert run_forked(check_content) == 0
    for thread in threads:
        thread.join()


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_pool_receives_the_client_and_returns_exceptions(client: Client, path: str, method: str) -> None:
    with multiprocessing.get_context(method).Pool(2) as pool:
        assert pool.apply(client.mkdir, [path]).type == "directory"
        with pytest.raises(cowstore.ConflictError):
            pool.apply(client.mkdir, [path])


def test_interrupted_read_can_be_repeated(client: Client, path: str) -> None:
    write_file(client, path, CONTENT)
    with client.open(path, "rb") as reader:
        interrupt_call(client, reader.read)
        assert client.stat(path).size == len(CONTENT)
        assert reader.read() == CONTENT


def test_interrupted_write_commits_nothing(client: Client, path: str) -> None:
    with pytest.raises(cowstore.AbortedError), client.open(path, "wb") as writer:
        interrupt_call(client, lambda: writer.write(CONTENT))
    assert not client.exists(path)


def test_interrupted_commit_can_be_resolved(client: Client, path: str) -> None:
    transaction = client.begin()
    transaction.mkdir(path)
    interrupt_call(client, transaction.commit)
    wait_until(lambda: client.exists(path))
    transaction.abort()
    assert [entry.path for entry in client.resolve(transaction.id)] == [path]


def test_client_recovers_from_a_killed_bridge(client: Client, path: str) -> None:
    write_file(client, path, CONTENT)
    transaction = client.begin()
    transaction.remove(path)
    with client.open(path, "rb") as reader:
        os.kill(get_bridge_pid(client), signal.SIGKILL)
        with pytest.raises(cowstore.OutcomeUnknownError) as raised:
            transaction.commit()
        with pytest.raises(cowstore.AbortedError):
            client.resolve(raised.value.transaction_id)
        assert reader.read() == CONTENT


def test_close_and_garbage_collection_release_the_process_and_descriptors() -> None:
    gc.collect()
    descriptors = os.listdir("/proc/self/fd")
    closed, collected = Client(), Client()
    assert closed.exists("/") and collected.exists("/")
    pids = [get_bridge_pid(closed), get_bridge_pid(collected)]
    closed.close()
    del collected
    assert [list_thread_states(pid) for pid in pids] == [set(), set()]
    assert os.listdir("/proc/self/fd") == descriptors
    with pytest.raises(ValueError, match="closed"):
        closed.stat("/")


def test_bridge_exits_with_a_killed_parent_whose_fork_survives(client: Client, path: str) -> None:
    receiver, sender = FORK.Pipe()

    def write_until_killed() -> None:
        writer = client.open(path, "wb")
        writer.write(CONTENT)
        sender.send(get_bridge_pid(client))
        if os.fork() == 0:
            sender.poll(2 * TIMEOUT_SECONDS)
        os.kill(os.getpid(), signal.SIGKILL)

    assert run_forked(write_until_killed) == -signal.SIGKILL
    pid = receiver.recv()
    wait_until(lambda: list_thread_states(pid) <= {"Z"})
    receiver.send("exit")
    assert not client.exists(path)


def test_reader_continues_after_sigterm_to_the_bridge(client: Client, path: str) -> None:
    write_file(client, path, b"content")
    for _ in range(5):
        with Client(cache_size=0) as other, other.open(path, "rb") as reader:
            os.kill(get_bridge_pid(other), signal.SIGTERM)
            for _ in range(20):
                reader.seek(0)
                assert reader.read() == b"content"


def test_reader_reports_an_exit_of_the_bridge_that_released_a_lock(client: Client, path: str) -> None:
    write_file(client, path, b"content")
    with client.lock(path), client.open(path, "rb") as reader:
        os.kill(get_bridge_pid(client), signal.SIGKILL)
        os.waitid(os.P_PID, get_bridge_pid(client), os.WEXITED | os.WNOWAIT)
        with pytest.raises(cowstore.BridgeError):
            reader.read()
        assert reader.read() == b"content"


@pytest.mark.parametrize("prelude", ["import cowstore", "weakref.finalize(atexit, int)"])
def test_exit_handler_that_precedes_the_client_commits(client: Client, path: str, prelude: str) -> None:
    program = f"""
import atexit, weakref
{prelude}
atexit.register(lambda: file.close())
import cowstore
client = cowstore.Client()
file = client.open({path!r}, "wb")
file.write(b"content")
"""
    environment = {**os.environ, "PYTHONPATH": os.path.dirname(cowstore.__path__[0])}
    subprocess.run([sys.executable, "-c", program], env=environment, check=True, timeout=TIMEOUT_SECONDS)
    assert read_file(client, path) == b"content"


def test_write_during_a_commit_is_not_acknowledged(client: Client, path: str, monkeypatch: pytest.MonkeyPatch) -> None:
    transaction = client.begin()
    file, send_commit, writes = transaction.open(path, "wb"), transaction._pending.handle.call_method, []
    with concurrent.futures.ThreadPoolExecutor() as pool:

        def commit_after_write(method: str, **arguments: object) -> object:
            writes.append(pool.submit(file.write, b"late"))
            concurrent.futures.wait(writes, timeout=0.2)
            return send_commit(method, **arguments)

        monkeypatch.setattr(transaction._pending.handle, "call_method", commit_after_write)
        transaction.commit()
    assert isinstance(writes[0].exception(), ValueError)


@pytest.mark.parametrize("method", ["read", "readline", "__next__"])
def test_interrupted_decoder_skips_no_text(
    client: Client, path: str, monkeypatch: pytest.MonkeyPatch, method: str
) -> None:
    def interrupt(*_: object) -> None:
        raise KeyboardInterrupt

    write_file(client, path, b"line\n")
    with client.open(path, "r") as file:
        with monkeypatch.context() as patches, pytest.raises(KeyboardInterrupt):
            patches.setattr("encodings.utf_8.IncrementalDecoder._buffer_decode", interrupt)
            getattr(file, method)()
        with pytest.raises(cowstore.Error, match="seek"):
            file.read()
        file.seek(0)
        assert file.read() == "line\n"


def test_interrupted_readlines_skips_no_line(client: Client, path: str, monkeypatch: pytest.MonkeyPatch) -> None:
    def read_until_interrupt() -> Iterator[str]:
        yield type(file).readline(file)
        raise KeyboardInterrupt

    write_file(client, path, b"first\nsecond\n")
    with client.open(path, "r") as file:
        with monkeypatch.context() as patches, pytest.raises(KeyboardInterrupt):
            patches.setattr(file, "readline", read_until_interrupt().__next__)
            file.readlines()
        with pytest.raises(cowstore.Error, match="seek"):
            file.readline()
        file.seek(0)
        assert file.readlines() == ["first\n", "second\n"]
