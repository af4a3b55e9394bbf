#!/bin/bash
# Trigger: a user with a grant on one show reads a pattern that spans the shows. The control's wildcard is within the grant.
# Expected (U8): the matches that the user may read, as with fd9302c. Observed: PermissionDeniedError.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1 --set lease_ttl=5m --set cycle_interval=1h
{ cowstore user add mira --output mira.toml && cowstore grant mira write /shows/comet; } >/dev/null || report_setup_error "cannot add the user"
run_python_case "the pattern matched" <<'PYTHON'
filesystem.pipe("/shows/comet/notes", b"text")
restricted = fsspec.filesystem("cowstore", config="mira.toml")
try:
    assert restricted.cat("/shows/comet/*" if is_control else "/shows/*/notes") == {"/shows/comet/notes": b"text"}
except cowstore.PermissionDeniedError as error:
    report_bug(str(error))
PYTHON
