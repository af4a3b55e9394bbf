#!/bin/bash
# Trigger: a user copies a tree with a symlink to /usr/bin/python3, which no grant covers. The control's target is within the grant.
# Expected (PY15): the link is copied. Observed: PermissionDeniedError, and a partial tree.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../scripts/scripts.bash"
start_cluster --catalogs 1 --set lease_ttl=5m --set cycle_interval=1h
{ cowstore user add mira --output mira.toml && cowstore grant mira write /show; } >/dev/null || report_setup_error "cannot add the user"
run_python_case "the link was copied" <<'PYTHON'
filesystem.pipe({"/show/tools/activate": b"text", "/show/tools/render": b"text"})
client.symlink("/show/python3" if is_control else "/usr/bin/python3", "/show/tools/python")
try:
    fsspec.filesystem("cowstore", config="mira.toml").copy("/show/tools", "/show/copy", recursive=True)
    assert filesystem.islink("/show/copy/python")
except cowstore.PermissionDeniedError as error:
    report_bug(f"{error}; the copy has {filesystem.find('/show/copy')}")
PYTHON
