#!/bin/bash
# Trigger: a catalog replica is removed, and the keys in its node.toml are used as an authority.
# Expected (A11): a removed node can administer nothing. The control leaves out the CA key.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster
cowstore catalog remove catalog-3 || report_setup_error "the removal failed"
stop_nodes catalog-3
keys=(format_version cluster_id token_key ca)
$is_control || keys+=(ca_key)
mkdir removed
/usr/bin/python3 - "${keys[@]}" >removed/authority.toml <<'PYTHON' || report_setup_error "cannot read node.toml"
import json, sys, tomllib
node = tomllib.load(open("cluster/catalog-3/node.toml", "rb"))
for key in node.keys() & sys.argv[1:]:
    print(key, "=", json.dumps(node[key]))
for member in node["members"]:
    print('[[members]]\nname = "{name}"\naddress = "{address}"'.format(**member))
PYTHON
cowstore user add other --admin --output other.toml --dir removed && report_bug "a removed replica's file added an administrator"
report_pass "the file is refused"
