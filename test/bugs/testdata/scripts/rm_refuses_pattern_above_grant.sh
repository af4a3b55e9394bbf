#!/bin/bash
# Trigger: fsspec's rm gets a pattern without a *, whose wildcard is above the user's grant. The control has a *.
# Expected (U8): it removes the match, as in v0.2.0. Observed: PermissionDeniedError.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
{ cowstore user add artist --output artist.toml && cowstore grant artist write /shows/a; } >/dev/null || report_setup_error "cannot add the user"
run_python_case "the match was removed" <<'PYTHON'
filesystem.pipe("/shows/a/notes", b"")
try:
    fsspec.filesystem("cowstore", config="artist.toml").rm("/shows/*/notes" if is_control else "/shows/[ab]/notes")
    assert not filesystem.exists("/shows/a/notes")
except cowstore.PermissionDeniedError as error:
    report_bug(f"rm raised {error}")
PYTHON
