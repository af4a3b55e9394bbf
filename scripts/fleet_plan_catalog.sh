# shellcheck shell=bash disable=SC2034
# Overrides of fleet_plan.sh for the catalog alone: 5 catalog hosts, 16 proxy hosts, 16 catalog-load hosts and a few
# block servers for the recorders.
user_count=7
process_count=5
catalog_publish_rate=375
catalog_clients_per_process=125
recorder_count=2
schedule=("cold-start 30 100" "target 60 100" "leader-killed 60 100" "leader-paused 60 100" "proxies-killed 60 100"
  "overload 60 400" "after-overload 30 100" "idle 30 0")
