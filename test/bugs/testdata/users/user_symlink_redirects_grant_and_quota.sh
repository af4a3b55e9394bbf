#!/bin/bash
# Trigger: a user's directory has symlinks to paths that she cannot read; an administrator sets a grant and a quota in that directory.
# Expected (A2, A15): nothing outside /home/mira changes. Observed: she reads /hr, and the quota refuses commits in /shows.
# shellcheck source=/dev/null disable=SC2154
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster --catalogs 1
{
  cowstore user add mira --output mira.toml && cowstore grant mira write /home/mira &&
    cowstore mkdir /shows && echo salaries | cowstore put - /hr/final/pay
} >/dev/null || report_setup_error "cannot create the user"
$is_control || /usr/bin/python3 - <<'PYTHON' || report_setup_error "symlink failed"
import cowstore

with cowstore.Client("mira.toml") as client:
    client.symlink("/hr", "/home/mira/delivery")
    client.symlink("/shows", "/home/mira/cache")
PYTHON
# Both commands are restrictions of mira's write grant.
cowstore grant mira read /home/mira/delivery/final
cowstore quota set /home/mira/cache 1000
violations=()
! cowstore --config mira.toml get /hr/final/pay - >/dev/null 2>&1 || violations+=("mira reads /hr/final/pay.")
head -c 2000 /dev/urandom | cowstore put - /shows/scene >/dev/null 2>errors || violations+=("$(head -1 errors)")
[ ${#violations[@]} = 0 ] || report_bug "${violations[*]}"
report_pass "nothing outside /home/mira changed"
