# shellcheck disable=SC2154 # common.sh sets is_control.
# Sourced after ../common.sh. PYTHON_BINARY selects an interpreter with another release of fsspec.

# run_python_case runs the program on stdin with `filesystem`, `client`, `is_control` and `report_bug` defined, and exits.
run_python_case() {
  cat >case.py <<PYTHON
import contextlib, os, subprocess
import cowstore, cowstore.filesystem, fsspec

def report_bug(message):
    with open("bug", "w") as report:
        report.write(message)

fsspec.register_implementation("cowstore", cowstore.filesystem.CowstoreFileSystem, clobber=True)
filesystem = fsspec.filesystem("cowstore")
client, is_control = filesystem.client, "$is_control" == "true"
$(cat)
PYTHON
  timeout 120 "${PYTHON_BINARY:-/usr/bin/python3}" case.py || report_setup_error "the Python program failed"
  [ ! -e bug ] || report_bug "$(cat bug)"
  report_pass "$1"
}
