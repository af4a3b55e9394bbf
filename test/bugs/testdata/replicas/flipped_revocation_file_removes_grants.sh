#!/bin/bash
# shellcheck disable=SC2154
# replicas-3. Trigger: in a cluster that was once restored, one bit flips in one block server's REVOCATIONS.
# Expected (A2): a user keeps the grants. Observed: each new leader removes all of them. Control: no bit flips.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../recovery/catalog_functions.sh"
start_cluster
cowstore catalog backup catalog.backup >/dev/null || report_setup_error "no backup"
restore_catalog catalog.backup
{ cowstore verify && cowstore gc resume && cowstore user add alice --output alice.toml && cowstore mkdir /show &&
  cowstore grant alice write /old && cowstore grant alice none /old; } >/dev/null || report_setup_error "no user"

# flip_revision_bit changes the last byte of the first Restriction (field 3), and fails if there is none yet.
flip_revision_bit() {
  /usr/bin/python3 - cluster/block-server-1/data/REVOCATIONS 2>/dev/null <<'PYTHON'
import pathlib, sys
path = pathlib.Path(sys.argv[1])
content, offset = bytearray(path.read_bytes()), 1
while content[offset] != 0x1A:
    offset += 2 + content[offset + 1]
content[offset + 1 + content[offset + 1]] ^= 0x40
path.write_bytes(content)
PYTHON
}
sleep 2
$is_control || wait_until 20 flip_revision_bit || report_setup_error "the restriction was not saved"
stop_nodes block-server-1 && start_nodes block-server-1
loss_count=0
for _ in 1 2; do
  cowstore grant alice write /show >/dev/null && leader=$(get_leader) || report_setup_error "grant failed"
  stop_nodes "$leader" && start_nodes "$leader"
  cowstore status --wait --timeout 60s >/dev/null || report_setup_error "the cluster is not healthy"
  sleep 3
  cowstore user ls | grep -q 'write /show' || loss_count=$((loss_count + 1))
done
[ $loss_count = 0 ] || report_bug "alice lost her grants at $loss_count of 2 changes of leader: $(cowstore --config alice.toml ls /show 2>&1 | head -1)"
report_pass "alice keeps her grants"
