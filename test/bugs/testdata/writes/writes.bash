# Sourced after common.sh.
# shellcheck disable=SC2154

# run_mount_case starts a cluster and the mounts a and b, and runs the Python program on stdin, in which is_control is
# set. Its output, if there is any, describes the bug.
run_mount_case() {
  local output
  { start_cluster --set lease_ttl=5m --set retention=10m && start_mount a && start_mount b; } </dev/null
  output=$({
    echo "import contextlib, fcntl, mmap, os, signal, sqlite3, subprocess, time; from pathlib import Path"
    echo "is_control = ${is_control^}"
    cat
  } | python3 -) || report_setup_error "the Python program failed"
  [ -z "$output" ] || report_bug "$output"
  report_pass "the promise held"
}
