#!/usr/bin/env python3
"""Times saves and small files through a mount of a temporary dev cluster, which takes up to 8 GB of TMPDIR.

Usage: scripts/benchmark-mount.py COWSTORE_BINARY [saves] [large] [small] [locks] [snapshot]
Prints the median milliseconds for each file. The binary may be of any release, except for the snapshot.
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


def measure_small_files(file_count=1000):
    """Also times one commit, which bounds the others."""
    os.mkdir("small")
    for index in range(file_count):
        Path(f"small/{index}").write_bytes(os.urandom(16 * KIB))
        os.utime(f"small/{index}", (1e9, 1e9))
    directory = Path("mount/frames").absolute()
    directory.mkdir()
    with measure_time("create", file_count):
        for index in range(file_count):
            with measure_time("create: open"):
                descriptor = os.open(directory / f"frame.{index:05}.exr", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
            with measure_time("create: write"):
                os.write(descriptor, os.urandom(4 * KIB))
            with measure_time("create: close"):
                os.close(descriptor)
    descriptor = os.open(directory / "frame.00000.exr", os.O_RDONLY)
    for index in range(200):
        with measure_time("one commit (fchmod)"):
            os.fchmod(descriptor, 0o600 + index % 2)
    os.close(descriptor)
    with measure_time("rm -r", file_count):
        run_command("rm", "-r", directory)
    with measure_time("rsync -a", file_count):
        run_command("rsync", "-a", "small", Path("mount").absolute())
    run_command("diff", "-r", "small", "mount/small")


def measure_snapshot(file_count=10_000):
    deep_path = "a/b/c/d/e/f/g/file"
    for path in [deep_path, *(f"frames/frame.{index:05}.exr" for index in range(file_count))]:
        Path("show", path).parent.mkdir(parents=True, exist_ok=True)
        Path("show", path).touch()
    Path("show/large").write_bytes(b"".join(os.urandom(MIB) for _ in range(1024)))
    run_command(BINARY, "put", "-r", "show", "/show")
    run_command(BINARY, "snapshot", "create", "/show", "measured")
    for label, flags in ("live", []), ("snapshot", ["--snapshot", "measured"]):
        with mount_store(label, "--root", "/show", *flags):
            for state in "cold", "warm":
                with measure_time(f"{label}: ls -l of {file_count} files, {state}"):
                    run_command("ls", "-l", f"{label}/frames")
            with measure_time(f"{label}: 1000 stat calls at depth 8", 2):
                run_command("stat", *[f"{label}/{deep_path}"] * 2000)
            with measure_time(f"{label}: read of 1 GiB"):
                run_command("dd", f"if={label}/large", "bs=1M", "status=none")
            run_command("cmp", "show/large", f"{label}/large")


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
def mount_store(directory, *flags):
    os.mkdir(directory)
    command = [BINARY, "mount", directory, "--recovery-directory", ".", *flags]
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
    if "snapshot" in names:
        measure_snapshot()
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
