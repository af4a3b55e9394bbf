"""Locks."""

import concurrent.futures
import signal

import pytest

import cowstore


def increment_counter(path: str) -> None:
    with cowstore.Client() as client:
        for _ in range(10):
            with client.lock(path) as lock, client.begin() as transaction, client.open(path) as reader:
                transaction.require_locks(lock)
                transaction.open(path, "w", force=True).write(str(int(reader.read() or 0) + 1))


def test_lock_excludes_other_clients(client: cowstore.Client, path: str) -> None:
    client.open(path, "w").close()
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(increment_counter, [path] * 4))
    with client.open(path) as reader:
        assert reader.read() == "40"


def test_ranges_conflict_only_where_they_overlap(client: cowstore.Client, path: str) -> None:
    client.open(path, "w").close()
    with client.lock(path, offset=5, length=10) as lock:
        assert [(held.mode, held.offset, held.length) for held in client.list_locks(path)] == [("exclusive", 5, 10)]
        client.lock(path, length=5, blocking=False).release()
        with pytest.raises(BlockingIOError):
            client.lock(path, shared=True, blocking=False)
    assert client.list_locks(path) == []
    with pytest.raises(cowstore.LockLostError), client.begin() as transaction:
        transaction.require_locks(lock)


def test_interrupted_wait_leaves_no_lock(client: cowstore.Client, path: str) -> None:
    client.open(path, "w").close()
    previous_handler = signal.signal(signal.SIGALRM, signal.default_int_handler)
    with client.lock(path), pytest.raises(KeyboardInterrupt):
        signal.setitimer(signal.ITIMER_REAL, 0.1)
        client.lock(path)
    signal.signal(signal.SIGALRM, previous_handler)
    with client.lock(path):
        assert len(client.list_locks(path)) == 1
