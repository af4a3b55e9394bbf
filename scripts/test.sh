#!/usr/bin/env bash
# Installs what the tests need, and then lints and tests everything. The arguments go to test/runner.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-test-packages.sh
exec go run ./test/runner "$@"
