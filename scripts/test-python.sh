#!/usr/bin/env bash
# Lints, type-checks and tests the Python package against bin/cowstore. Arguments go to pytest.
# PYTHON selects an interpreter that already has the tools, instead of Debian's.
set -euo pipefail
cd "$(dirname "$0")/.."

packages=(black flake8 git mypy python3-fsspec python3-pip python3-pytest python3-setuptools python3-wheel)
if [[ -z ${PYTHON:-} ]] && ! scripts/install-packages.sh "${packages[@]}"; then
	echo "SKIPPED all Python tests: install the packages, or set PYTHON to an interpreter that has these tools"
	# A user who cannot install packages still gets the Go tests. For root, a failed installation is an error.
	exit $((EUID == 0))
fi

python=${PYTHON:-/usr/bin/python3}
"$python" -m black --check --quiet --diff python scripts test
# E203 contradicts black's formatting of slices.
"$python" -m flake8 --max-line-length 120 --extend-ignore E203 python scripts test
"$python" -m mypy
"$python" -m pytest --quiet "$@"
