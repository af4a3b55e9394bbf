# shellcheck shell=bash disable=SC2034
# The full-size run of fleet.sh, for 5 catalog hosts, 120 hosts of 10 block servers, 64 proxy hosts and 64 load hosts.
# Counts, rates and sizes are per host.
data_directory=/var/tmp/fleet-data
log_directory=/var/tmp/fleet-logs
first_port=7400
store_capacity=750MiB
settings=(block_size=64KiB epoch_interval=2s lease_ttl=30s retention=5s grace_period=5s cycle_interval=20s
  repair_delay=90s)
# A deleted version stays a root for at most retention + 2 * lease_ttl.
purge_delay_s=65
# The promised 24 hours, on the scale on which the settings add up to 90 s instead of 9.5 hours.
garbage_deadline_s=227
sample_interval_s=5

user_count=2
# The stores have room for three processes' files and their garbage.
process_count=3
clients_per_process=53
threads_per_process=1
publish_rate=94
max_rate_percent=400
studio_file_size=256MiB
fill_file_size=64MiB
# A phase is "NAME SECONDS PERCENT". fleet_schedule.sh says which names cause a fault.
# The overload and the power loss come late, because their garbage can fill the stores.
schedule=("cold-start 60 100" "target 600 100" "leader-killed 60 100" "leader-paused 60 100" "proxies-killed 60 100"
  "rack-cut 65 100" "merged-commits 30 100" "large-commits 35 100" "strict-writers 40 100"
  "ramp-150 20 150" "ramp-200 20 200" "after-ramp 20 100" "followers 30 100" "idle 130 0" "warm-up 10 100"
  "overload 60 400" "after-overload 30 100" "power-loss 80 100"
  "direct-start 70 100" "direct 40 100")
# This direct_transfer_size holds from the phase direct-start on, so that all file data bypasses the proxies.
small_direct_transfer_size=8KiB
verification_timeout_s=180
# These five are totals of all hosts.
merged_rate=3000
strict_writer_count=3000
large_commit_count=64
follower_count=10000
followed_rate=1000
profiled_phases=(target overload idle)
# The first recorder_count load hosts of each role also run `faults record`.
recorder_count=4
farm_file_size=32MiB
farm_clients_per_process=25
throughput_concurrency_per_process=13
throughput_duration_s=15

# A catalog-load host adds the catalog's part of studio, in place of load hosts that a rehearsal lacks.
catalog_publish_rate=1350
catalog_clients_per_process=25
