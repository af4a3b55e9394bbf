#!/usr/bin/env python3
"""Times lookups, listings, reads and a USD shot through a mount of a temporary dev cluster.

The cluster takes up to 5 GB of TMPDIR, and the binary may be of any release. The workloads shot, link and render need
the packages numpy and openusd. link needs root and Python 3.12, and render a release with a disk cache.
"""

import argparse
import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
MIB = 1 << 20
LARGE_FILE_SIZE = 1024 * MIB
# A directory is cached once it has not changed for a second.
QUIET_SECONDS = 1.5
READ_COUNT_PATTERN = re.compile(r'duration_seconds_count\{method="(?:Lookup|\w*Director\w+|\w+Cache)"\} (\S+)')


class Benchmark:
    def __init__(self, binary: str, asset_count: int) -> None:
        self.binary, self.asset_count = binary, asset_count
        self.downloaded_bytes = 0

    def run_cli(self, *arguments: str) -> str:
        return subprocess.check_output([self.binary, *arguments], text=True)

    def list_nodes(self) -> list[dict[str, str]]:
        return list(json.loads(self.run_cli("dev", "ls", "--json", "--dir", "cluster")))

    def count_catalog_requests(self) -> int:
        """Counts the requests about names that the replicas have answered, including those for the caches."""
        addresses = [node["metrics_address"] for node in self.list_nodes() if node["name"].startswith("catalog")]
        texts = [urllib.request.urlopen(f"http://{address}/metrics").read().decode() for address in addresses]
        return sum(int(float(count)) for text in texts for count in READ_COUNT_PATTERN.findall(text))

    @contextlib.contextmanager
    def measure_time(self, label: str) -> Iterator[None]:
        request_count, start_time = self.count_catalog_requests(), time.perf_counter()
        yield
        duration = time.perf_counter() - start_time
        print(f"{label}: {duration:.3f} s, {self.count_catalog_requests() - request_count} requests", flush=True)

    @contextlib.contextmanager
    def mount_store(self, *flags: str, prefix: tuple[str, ...] = ()) -> Iterator[None]:
        command = [*prefix, self.binary, "mount", "mount", "--json", "--recovery-directory", ".", *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            try:
                while not os.path.ismount("mount"):
                    assert process.poll() is None, f"{command} has exited"
                    time.sleep(0.02)
                yield
            finally:
                process.terminate()
            self.downloaded_bytes = json.loads(process.communicate()[0])["downloaded_bytes"]

    def upload_tree(self, name: str) -> None:
        self.run_cli("put", "-r", name, f"/{name}")
        time.sleep(QUIET_SECONDS)

    def create_shot(self) -> None:
        if not os.path.exists("show"):
            script = SCRIPT_DIRECTORY / "create_usd_show.py"
            subprocess.run([sys.executable, script, "show", str(self.asset_count)], check=True)
            self.upload_tree("show")

    def open_shot(self, label: str, directory: str) -> None:
        """Prints the time that USD reports, which omits the start of Python."""
        request_count = self.count_catalog_requests()
        output = subprocess.check_output([sys.executable, SCRIPT_DIRECTORY / "open_usd_shot.py", directory], text=True)
        assert f" {5000 * self.asset_count} points, {2 * self.asset_count} textures" in output, output
        duration = output.split("total ")[1].split(",")[0]
        print(f"{label}: {duration}, {self.count_catalog_requests() - request_count} requests", flush=True)

    def measure_shot(self) -> None:
        self.create_shot()
        self.open_shot("shot on the local disk", "show")
        with self.mount_store():
            self.open_shot("shot, cold", "mount/show")
            self.open_shot("shot, warm", "mount/show")

    def measure_link(self) -> None:
        self.create_shot()
        namespace, ports = f"cowstore-{os.getpid()}", [node["address"].split(":")[1] for node in self.list_nodes()]
        with contextlib.ExitStack() as cleanup:
            subprocess.run(["ip", "netns", "add", namespace], check=True)
            cleanup.callback(subprocess.run, ["ip", "netns", "delete", namespace])
            subprocess.run(["ip", "-n", namespace, "link", "set", "lo", "up"], check=True)
            relay = [sys.executable, str(SCRIPT_DIRECTORY / "relay_slow_link.py"), namespace, "30", "1000", *ports]
            cleanup.callback(cleanup.enter_context(subprocess.Popen(relay)).terminate)
            with self.mount_store(prefix=("nsenter", f"--net=/run/netns/{namespace}")):
                self.open_shot("shot over 30 ms, cold", "mount/show")

    def measure_render(self) -> None:
        """Reads the whole show three times, each through a new mount with the same disk cache."""
        self.create_shot()
        Path("patch").write_bytes(os.urandom(1000))
        for label in "first render", "second render", "render after a patch of 1,000 bytes":
            if "patch" in label:
                texture = "/show/assets/prop/prop0000/publish/v001/tex/diffuse.1001.png"
                self.run_cli("patch", texture, "--write", "5000=patch")
            with self.mount_store("--cache-directory", "cache"):
                for path in Path("mount/show").rglob("*.*"):
                    path.read_bytes()
            print(f"{label}: {self.downloaded_bytes} bytes downloaded")

    def measure_names(self) -> None:
        os.makedirs("names/2/3/4/5/6/7")
        Path("names/2/3/4/5/6/7/file").touch()
        os.mkdir("names/wide")
        for index in range(10_000):
            Path(f"names/wide/{index:05}").touch()
        self.upload_tree("names")
        with self.mount_store():
            with self.measure_time("1,000 calls of stat at depth 8"):
                for _ in range(1000):
                    os.stat("mount/names/2/3/4/5/6/7/file")
            with self.measure_time("ls -l of 10,000 files"):
                listing = subprocess.check_output(["ls", "-l"], cwd="mount/names/wide")
            assert listing.count(b"\n") == 10_001

    def measure_large(self) -> None:
        content = memoryview(os.urandom(LARGE_FILE_SIZE))
        offsets = range(0, LARGE_FILE_SIZE, MIB)
        with self.mount_store(), self.measure_time("write of 1 GiB"), open("mount/large", "wb", buffering=0) as output:
            for offset in offsets:
                output.write(content[offset : offset + MIB])
        with self.mount_store(), self.measure_time("cold read of 1 GiB"), open("mount/large", "rb") as source:
            for offset in offsets:
                assert source.read(MIB)[:4096] == content[offset : offset + 4096], f"wrong bytes at offset={offset}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("workloads", nargs="+", choices=["names", "large", "shot", "link", "render"])
    parser.add_argument("--assets", type=int, default=1000, help="the shot's assets, of 6 files each")
    arguments = parser.parse_args()
    benchmark = Benchmark(arguments.binary, arguments.assets)
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        os.mkdir("mount")
        os.environ["COWSTORE_CONFIG"] = f"{directory}/cluster/admin.toml"
        try:
            benchmark.run_cli("dev", "up", "--dir", "cluster")
            for workload in arguments.workloads:
                getattr(benchmark, f"measure_{workload}")()
        finally:
            benchmark.run_cli("dev", "down", "--dir", "cluster")


if __name__ == "__main__":
    main()
