"""A random program whose processes run at once. Its transactions commute, so every schedule leaves the same files."""

import contextlib
import fcntl
import multiprocessing
import os
import signal
import time
from pathlib import Path
from random import Random

import calls
from process import TIMEOUT_SECONDS

WORKER_COUNT, COUNTER_COUNT, COUNTER_SIZE = 4, 3, 8
# flock and fcntl locks ignore each other, so they guard different files.
COUNTER_FILES = {"flock": "flock_counters", "posix": "fcntl_counters", "ofd": "fcntl_counters"}
APPEND_FLAGS = os.O_WRONLY | os.O_APPEND | os.O_CREAT

fork_context = multiprocessing.get_context("fork")


def retry_call(error_class, function, *arguments):
    while True:
        with contextlib.suppress(error_class):
            return function(*arguments)
        time.sleep(0.002)


def set_lock(*arguments):
    retry_call(InterruptedError, calls.set_lock, *arguments)


class Worker:
    """Works in its working directory, which worker 0 renames."""

    def __init__(self, index, seed, root):
        self.index, self.random, self.root = index, Random(seed), root
        self.step_index, self.directory_name = 0, "work"
        self.kept_descriptors = {}

    def run_steps(self, step_count, barrier):
        os.chdir(self.root / self.directory_name)
        barrier.wait()
        transactions = [
            self.increment_range, self.increment_range, self.increment_after_upgrade, self.increment_under_lock_file,
            self.increment_under_name, self.read_twice, self.append_line, self.append_line, self.kill_lock_holder,
            self.claim_job, self.rename_directory,
        ]  # fmt: skip
        for self.step_index in range(step_count):
            calls.set_signal_interval(self.random.choice([0, 0.25]))
            self.random.choice(transactions)()
        if self.index == 0:
            os.rename(self.root / self.directory_name, self.root / "work")

    @contextlib.contextmanager
    def open_file(self, name, flags):
        """Yield a new descriptor, or one that stays open until the process exits."""
        if self.random.random() < 0.5:
            if (name, flags) not in self.kept_descriptors:
                self.kept_descriptors[name, flags] = os.open(name, flags, 0o644)
            yield self.kept_descriptors[name, flags]
        else:
            descriptor = os.open(name, flags, 0o644)
            yield descriptor
            os.close(descriptor)

    @contextlib.contextmanager
    def lock_counter(self, kind, lock_type):
        offset = COUNTER_SIZE * self.random.randrange(COUNTER_COUNT)
        with self.open_file(COUNTER_FILES[kind], os.O_RDWR | os.O_CREAT) as descriptor:
            set_lock(descriptor, kind, lock_type, offset, COUNTER_SIZE)
            yield descriptor, offset
            if self.random.random() < 0.5 or descriptor in self.kept_descriptors.values():
                set_lock(descriptor, kind, fcntl.F_UNLCK)

    def increment_range(self):
        with self.lock_counter(self.random.choice(calls.LOCK_KINDS), fcntl.F_WRLCK) as counter:
            increment_counter(*counter)

    def increment_after_upgrade(self):
        with self.lock_counter("flock", fcntl.F_RDLCK) as (descriptor, offset):
            set_lock(descriptor, "flock", fcntl.F_WRLCK)
            increment_counter(descriptor, offset)

    def read_twice(self):
        kind = self.random.choice(calls.LOCK_KINDS)
        with self.lock_counter(kind, fcntl.F_RDLCK) as (descriptor, offset), open(COUNTER_FILES[kind]) as reopened:
            values = read_counter(descriptor, offset), read_counter(reopened.fileno(), offset)
            assert values[0] == values[1], f"a counter has the values {values} under one shared {kind} lock"

    def increment_under_lock_file(self):
        flags = self.random.choice([os.O_RDONLY, os.O_WRONLY | os.O_TRUNC, APPEND_FLAGS])
        with self.open_file("lock", flags | os.O_CREAT) as descriptor:
            set_lock(descriptor, "flock", fcntl.F_WRLCK)
            self.save_increment(Path("lock_file_counter"))
            set_lock(descriptor, "flock", fcntl.F_UNLCK)

    def increment_under_name(self):
        name, create, remove = self.random.choice(
            [
                ("exclusive", lambda name: Path(name).touch(exist_ok=False), os.unlink),
                ("directory", os.mkdir, os.rmdir),
                ("symlink", lambda name: os.symlink("owner", name), os.unlink),
            ]
        )
        retry_call(FileExistsError, create, name)
        self.save_increment(Path(name + "_counter"))
        remove(name)

    def save_increment(self, path):
        value = int(path.read_text()) if path.exists() else 0
        output_path = self.random.choice([path, path.with_suffix(".tmp"), path.with_suffix(f".{self.index}")])
        output_path.write_text(str(value + 1))
        output_path.rename(path)

    def append_line(self):
        with self.open_file("log", APPEND_FLAGS) as descriptor:
            os.write(descriptor, self.format_line())

    def format_line(self):
        return f"{self.index} {self.step_index} {'x' * self.random.choice([1, 50, 9000])}\n".encode()

    def kill_lock_holder(self):
        kind, line = self.random.choice(calls.LOCK_KINDS), self.format_line()

        def run_child():
            set_lock(os.open(COUNTER_FILES[kind], os.O_RDWR | os.O_CREAT, 0o644), kind, fcntl.F_WRLCK)
            os.write(os.open("log", APPEND_FLAGS, 0o644), line)
            signal.raise_signal(signal.SIGKILL)

        child = fork_context.Process(target=run_child)
        child.start()
        child.join()
        assert child.exitcode == -signal.SIGKILL, f"the lock holder has exit code {child.exitcode}"

    def claim_job(self):
        """Of all workers that try to claim one job by a rename, exactly one succeeds."""
        job_index = self.step_index // 8
        try:
            os.rename(f"job{job_index}", f"claimed{self.index}")
        except FileNotFoundError:
            return
        os.mkdir(f"done{job_index}")
        os.unlink(f"claimed{self.index}")

    def rename_directory(self):
        if self.index == 0:
            old_name, self.directory_name = self.directory_name, f"work{self.step_index}"
            os.rename(self.root / old_name, self.root / self.directory_name)


def read_counter(descriptor, offset):
    return int.from_bytes(os.pread(descriptor, COUNTER_SIZE, offset), "little")


def increment_counter(descriptor, offset):
    os.pwrite(descriptor, (read_counter(descriptor, offset) + 1).to_bytes(COUNTER_SIZE, "little"), offset)


def run_workers(seeds, roots, step_count):
    directory = roots[0] / "work"
    directory.mkdir()
    for job_index in range(step_count // 8):
        (directory / f"job{job_index}").touch()
    barrier = fork_context.Barrier(len(seeds))
    workers = [Worker(index, seed, roots[index % len(roots)]) for index, seed in enumerate(seeds)]
    processes = [fork_context.Process(target=worker.run_steps, args=(step_count, barrier)) for worker in workers]
    for process in processes:
        process.start()
    deadline = time.monotonic() + TIMEOUT_SECONDS + step_count
    for process in processes:
        process.join(max(0, deadline - time.monotonic()))
        process.kill()
        process.join()
    exit_codes = [process.exitcode for process in processes]
    assert not any(exit_codes), f"the workers in {roots[0]} have the exit codes {exit_codes}"
    # The stable sort by worker index keeps the order of each worker's lines.
    log = directory / "log"
    log.write_text("".join(sorted(log.read_text().splitlines(keepends=True), key=lambda line: line.split()[0])))


def run_parallel(random, local_root, mount_roots, step_count):
    seeds = [random.getrandbits(64) for _ in range(WORKER_COUNT)]
    for roots in ([local_root], mount_roots):
        run_workers(seeds, roots, step_count // WORKER_COUNT)
