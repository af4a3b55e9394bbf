#!/usr/bin/env bash
# Compares the Python package with the Go library on a temporary dev cluster, which takes up to 20 GB of TMPDIR.
# Usage: scripts/benchmark-python.sh [--size-mib 512] [--rounds 3]
set -euo pipefail
cd "$(dirname "$0")/.."

directory=$(mktemp -d)
export COWSTORE_BINARY=$directory/cowstore COWSTORE_CONFIG=$directory/cluster/admin.toml PYTHONPATH=python
trap '"$COWSTORE_BINARY" dev down --dir "$directory/cluster" >/dev/null || true; rm -rf "$directory"' EXIT
CGO_ENABLED=0 go build -o "$directory" ./cmd/cowstore ./python/benchmark
"$COWSTORE_BINARY" dev up --dir "$directory/cluster" >/dev/null
python3 python/benchmark/compare.py "$directory/benchmark" "$@"
