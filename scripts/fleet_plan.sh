# shellcheck shell=bash disable=SC2034
# The full-size run of fleet.sh, for 5 catalog hosts, 200 hosts of 6 block servers, and 40 load hosts.
# Counts, rates and sizes are per host.
data_directory=/var/tmp/fleet-data
log_directory=/var/tmp/fleet-logs
first_port=7400
store_capacity=1200MiB
settings=(block_size=64KiB epoch_interval=2s lease_ttl=30s retention=5s grace_period=5s cycle_interval=20s
  repair_delay=90s)
# A deleted version stays a root for at most retention + 2 * lease_ttl.
purge_delay_s=65
garbage_deadline_s=120
sample_interval_s=5

process_count=10
clients_per_process=25
publish_rate=150
max_rate_percent=300
studio_file_size=384MiB
fill_file_size=512MiB
# The first recorder_count load hosts also run `faults record`.
recorder_count=4
farm_file_size=32MiB
farm_clients_per_process=25
throughput_concurrency_per_process=13
throughput_duration_s=15

# A catalog-load host adds the catalog's part of studio, in place of load hosts that a rehearsal lacks.
catalog_publish_rate=1350
catalog_clients_per_process=25
