#!/bin/bash
# shellcheck disable=SC2119 # start_cluster uses its default settings.
# Trigger: a power loss during the next append zeroes, on every replica, the log page with an acknowledged commit that
# no witness has stored. Expected (C11): the commit remains. The control damages nothing.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
start_cluster
stop_nodes block-server-{1..4}
# These commits fill the first page, which has the segment's header.
for index in $(seq 20); do cowstore mkdir "/earlier$index"; done
cowstore mkdir /acknowledged || report_setup_error "mkdir failed"
kill_nodes "${catalog_names[@]}"
rm -r "$(get_marker_directory)"
$is_control || /usr/bin/python3 - <<'PYTHON' || report_setup_error "cannot damage the logs"
import pathlib

for directory in pathlib.Path("cluster").glob("catalog-*/data"):
    path = max(path for path in directory.glob("*/*.log") if path.read_bytes().startswith(b"COWRAFT"))
    end_offset = len(path.read_bytes().rstrip(b"\0"))
    with path.open("r+b") as segment:
        segment.seek(end_offset - end_offset % 4096)
        segment.write(bytes(4096))
PYTHON
start_nodes "${catalog_names[@]}" block-server-{1..4}
wait_until 30 is_serving || report_bug "the catalog does not serve"
cowstore stat /acknowledged || report_bug "the catalog serves without an acknowledged commit"
report_pass "the commit remains"
