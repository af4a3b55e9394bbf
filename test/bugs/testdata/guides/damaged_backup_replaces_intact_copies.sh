#!/bin/bash
# Trigger: one byte of the leader's default backup is damaged after it was copied, and the leader restarts. Later its disk
# is lost. The control omits the restart.
# Expected (BR5): a block server's copy restores the catalog. Observed: the leader has replaced all three by damaged ones.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1
has_copy_count() { [ "$(grep -c 'copied catalog backup' cluster/catalog-1/node.log)" -ge "$1" ]; }
echo pixels > frame && cowstore put frame /frame && wait_until 90 has_copy_count 3 || report_setup_error "no first backup"
touch -d '2 hours ago' cluster/catalog-1/data/backups/*.backup # This makes the hourly backup due.
wait_until 90 has_copy_count 6 || report_setup_error "no second backup"
backups=(cluster/catalog-1/data/backups/*.backup)
python3 - "${backups[-1]}" <<'PYTHON' || report_setup_error "cannot damage the backup"
import pathlib, sys
path = pathlib.Path(sys.argv[1])
content = bytearray(path.read_bytes())
content[len(content) // 2] ^= 0xFF
path.write_bytes(content)
PYTHON
if ! $is_control; then
  stop_nodes catalog-1
  start_nodes catalog-1
  wait_until 15 has_copy_count 9
fi
stop_nodes catalog-1
rm -r cluster/catalog-1/data
newest_name=$(find cluster -name 'catalog-*.backup' -printf '%f\n' | sort | tail -n 1)
mapfile -t copies < <(find cluster -name "$newest_name")
for copy in "${copies[@]}"; do
  cowstore catalog restore "$copy" --dir cluster 2>error && report_pass "a copy restored the catalog"
  grep "read $copy" error || report_setup_error "the restore failed for another reason: $(cat error)"
done
report_bug "all ${#copies[@]} copies of the newest backup are damaged"
