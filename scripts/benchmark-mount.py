#!/usr/bin/env python3
"""Times saves and small files through a mount of a temporary dev cluster, which takes up to 8 GB of TMPDIR.

Usage: scripts/benchmark-mount.py COWSTORE_BINARY [saves] [large] [small] [locks]
Prints the median milliseconds for each file. The binary may be of any release.
"""

import collections
import contextlib
import fcntl
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BINARY = os.path.abspath(sys.argv[1])
KIB, MIB = 1 << 10, 1 << 20
samples = collections.defaultdict(list)


def run_command(*arguments):
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def measure_time(label, file_count=1):
    start = time.perf_counter()
    yield
    samples[label].append((time.perf_counter() - start) * 1000 / file_count)


def measure_save(label, path, content, mode="wb"):
    with measure_time(f"{len(content) // KIB} KiB {label}"), open(path, mode) as file:
        file.write(content)


def measure_saves(size, count):
    directory = Path(f"mount/{size}")
    directory.mkdir()
    for index in range(count):
        path, content = directory / f"plain{index}", os.urandom(size)
        measure_save("new", path, os.urandom(size))
        measure_save("O_EXCL", directory / f"exclusive{index}", os.urandom(size), "xb")
        measure_save("overwrite", path, content)
        content = b"inserted" + content
        measure_save("shifted", path, content)
    assert path.read_bytes() == content
    for index in range(min(count, 5)):
        for label in "put", "put --force":
            Path("source").write_bytes(os.urandom(size))
            with measure_time(f"{size // KIB} KiB {label}"):
                run_command(BINARY, *label.split(), "source", f"/{size}/put{index}")


def measure_small_files(file_count=100):
    os.mkdir("small")
    for index in range(file_count):
        Path(f"small/{index}").write_bytes(os.urandom(4 * KIB))
        os.utime(f"small/{index}", (1e9, 1e9))
    for _ in range(3):
        with measure_time("rsync -a", file_count):
            run_command("rsync", "-a", "small", "mount/")
        run_command("diff", "-r", "small", "mount/small")
        with measure_time("rm -rf", file_count):
            run_command("rm", "-rf", "mount/small")


def take_shared_locks(path, lock_count):
    with open(path) as file:
        while True:
            fcntl.flock(file, fcntl.LOCK_SH)
            fcntl.flock(file, fcntl.LOCK_UN)
            with lock_count.get_lock():
                lock_count.value += 1


def measure_publishes(locker_count):
    """Times saves while locker_count processes take shared locks on a second mount."""
    lock_count = multiprocessing.Value("q")
    with mount_store(f"mount{locker_count}"), contextlib.ExitStack() as cleanup:
        for index in range(locker_count):
            path = Path(f"mount{locker_count}/locked{index}")
            path.touch()
            locker = multiprocessing.Process(target=take_shared_locks, args=(path, lock_count))
            locker.start()
            cleanup.callback(locker.join)
            cleanup.callback(locker.terminate)
        start, start_count = time.perf_counter(), lock_count.value
        for _ in range(200):
            measure_save(f"beside {locker_count} lockers", "mount/published", os.urandom(64 * KIB))
        samples["shared locks a second"] = [(lock_count.value - start_count) / (time.perf_counter() - start)]


@contextlib.contextmanager
def mount_store(directory):
    os.mkdir(directory)
    command = [BINARY, "mount", directory, "--recovery-directory", "."]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            while not os.path.ismount(directory):
                assert process.poll() is None, f"the mount on {directory} has exited"
                time.sleep(0.02)
            yield
        finally:
            process.terminate()


def run_workloads(names):
    if "saves" in names:
        for size, count in (64 * KIB, 100), (MIB, 20), (16 * MIB, 7):
            measure_saves(size, count)
    if "small" in names:
        measure_small_files()
    if "locks" in names:
        measure_publishes(0)
        measure_publishes(4)
    if "large" in names:
        measure_saves(256 * MIB, 1)


def main():
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        os.environ["COWSTORE_CONFIG"] = f"{directory}/cluster/admin.toml"
        try:
            run_command(BINARY, "dev", "up", "--dir", "cluster")
            with mount_store("mount"):
                run_workloads(sys.argv[2:] or ["saves", "large", "small", "locks"])
        finally:
            run_command(BINARY, "dev", "down", "--dir", "cluster")
    for label, values in samples.items():
        print(f"{label}: {statistics.median(values):.2f}")


if __name__ == "__main__":
    main()
