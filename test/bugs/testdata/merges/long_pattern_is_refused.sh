#!/bin/bash
# Trigger: a pattern for 40 hexadecimal digits has a component of over 255 bytes. The control has 30 digits.
# Expected (U8): the match, as with fd9302c. Observed: InvalidArgumentError.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1 --set lease_ttl=5m --set cycle_interval=1h
run_python_case "the pattern matched" <<'PYTHON'
digit_count = 30 if is_control else 40
filesystem.pipe("/cache/" + "a" * digit_count, b"text")
try:
    assert list(filesystem.cat("/cache/" + "[0-9a-f]" * digit_count).values()) == [b"text"]
except cowstore.InvalidArgumentError as error:
    report_bug(str(error))
PYTHON
