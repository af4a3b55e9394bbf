"""Run seeded random programs in a local directory and on two mounts of one directory, and compare the results."""

import argparse
import hashlib
import stat
import tempfile
from pathlib import Path
from random import Random

from parallel import run_parallel
from sequential import run_sequential

PROGRAMS = {"sequential": run_sequential, "parallel": run_parallel}


def describe_tree(root):
    return {
        (
            str(path.relative_to(root)),
            stat.filemode(path.stat().st_mode),
            path.is_file() and hashlib.sha256(path.read_bytes()).hexdigest()[:16],
        )
        for path in root.rglob("*")
    }


def compare_results(options):
    with tempfile.TemporaryDirectory(prefix=f"seed{options.seed}-") as directory:
        local_root = Path(directory).resolve()
        mount_roots = [mount.resolve() / local_root.name for mount in options.mounts]
        mount_roots[0].mkdir()
        PROGRAMS[options.program](Random(options.seed), local_root, mount_roots, options.step_count)
        expected = describe_tree(local_root)
        for root in mount_roots:
            actual = describe_tree(root)
            assert expected == actual, f"{root}: missing={expected - actual} unexpected={actual - expected}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", choices=PROGRAMS)
    parser.add_argument("mounts", nargs=2, type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--step-count", type=int, required=True)
    compare_results(parser.parse_args())


main()
