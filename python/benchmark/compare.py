"""Time the Python package and the Go library alternately on one cluster. scripts/benchmark-python.sh runs this."""

import argparse
import json
import os
import statistics
import subprocess
import time
from collections.abc import Callable
from typing import NamedTuple

import cowstore


class Workload(NamedTuple):
    name: str
    file_count: int
    call_count: int
    call_size: int


def measure_python(workload: Workload, directory: str) -> list[float]:
    """Return the seconds that it takes to write, read and stat the files, as main.go does."""
    data = os.urandom(workload.call_size)

    def write_file(path: str) -> None:
        with client.open(path, "wb") as file:
            for _ in range(workload.call_count):
                file.write(data)

    def read_file(path: str) -> None:
        with client.open(path, "rb") as file:
            for _ in range(workload.call_count):
                content = file.read(workload.call_size)
        assert content == data, f"the last read of {path!r} returned incorrect data"

    seconds = []
    with cowstore.Client() as client:
        operations: list[Callable[[str], object]] = [write_file, read_file, client.stat]
        for operation in operations:
            start = time.perf_counter()
            for index in range(workload.file_count):
                operation(f"{directory}/{index}")
            seconds.append(time.perf_counter() - start)
    return seconds


def measure_go(program: str, workload: Workload, directory: str) -> list[float]:
    flags = f"-file-count={workload.file_count} -call-count={workload.call_count} -call-size={workload.call_size}"
    return list(json.loads(subprocess.check_output([program, "-directory", directory, *flags.split()])))


def format_durations(workload: Workload, seconds: list[float]) -> str:
    if workload.file_count == 1:
        unit, values = "MB/s", [workload.call_count * workload.call_size / 1e6 / duration for duration in seconds]
    else:
        unit, values = "us", [duration * 1e6 / workload.file_count for duration in seconds]
    return f"{statistics.median(values):.0f} {unit} ({min(values):.0f}-{max(values):.0f})"


def compare_workload(program: str, workload: Workload, round_count: int) -> None:
    go_rounds, python_rounds = [], []
    with cowstore.Client() as client:
        for _ in range(round_count):
            go_rounds.append(measure_go(program, workload, "/benchmark"))
            client.remove("/benchmark", recursive=True)
            python_rounds.append(measure_python(workload, "/benchmark"))
            client.remove("/benchmark", recursive=True)
    for index, operation in enumerate(["write", "read"] if workload.file_count == 1 else ["write", "read", "stat"]):
        go, python = ([seconds[index] for seconds in rounds] for rounds in (go_rounds, python_rounds))
        columns = " | ".join(format_durations(workload, seconds) for seconds in (go, python))
        print(f"| {operation}, {workload.name} | {columns} | {statistics.median(go) / statistics.median(python):.0%} |")


def measure_startup() -> float:
    start = time.perf_counter()
    with cowstore.Client() as client:
        client.stat("/")
    return time.perf_counter() - start


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("go_program", help="the binary built from main.go")
    parser.add_argument("--size-mib", type=int, default=512, help="size of the sequential files")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    print("| median (range) | Go | Python | Python's rate |\n| --- | --- | --- | --- |")
    for workload in (
        Workload("4 MiB calls", 1, options.size_mib // 4, 4 << 20),
        Workload("64 KiB calls", 1, options.size_mib * 16, 64 << 10),
        Workload("1 KB files", 200, 1, 1000),
    ):
        compare_workload(options.go_program, workload, options.rounds)
    print(f"\nClient(), first stat and close: {statistics.median(measure_startup() for _ in range(9)) * 1e3:.0f} ms")


if __name__ == "__main__":
    main()
