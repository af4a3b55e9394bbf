#!/bin/bash
# Trigger: fsspec's copy or mv gets version or if_version, which open, cat and pipe apply.
# Expected (PY8): the option applies, or the call raises. Observed: it is ignored, and a newer version is overwritten.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "no newer version was overwritten" <<'PYTHON'
overwriting_methods = []
for method in ("pipe",) if is_control else ("copy", "mv"):
    filesystem.pipe({"/scene": b"base", "/draft": b"mine"})
    base_version = filesystem.info("/scene")["version"]
    filesystem.pipe("/scene", b"theirs")
    with contextlib.suppress(cowstore.ConflictError, TypeError, ValueError):
        arguments = ("/scene", b"mine") if is_control else ("/draft", "/scene")
        getattr(filesystem, method)(*arguments, if_version=base_version)
    if filesystem.cat("/scene") != b"theirs":
        overwriting_methods.append(method)
if overwriting_methods:
    report_bug(f"{overwriting_methods} overwrote a newer version than if_version")
PYTHON
