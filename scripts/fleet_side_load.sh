# shellcheck shell=bash disable=SC2154
# The phases of fleet_schedule.sh that add a second load beside the main one. The counts are those of all hosts.
#
#   merged-commits   merged_rate commits a second on three files
#   strict-writers   strict_writer_count writers on one file, who begin commits for half of the phase
#   large-commits    large_commit_count commits of 10,000 files in flight, for a third of the phase
#   followers        follower_count followers of the log, five of each directory, and followed_rate commits a second

# Clients connect and create their files in this time.
side_setup_s=5

# compute_share TOTAL prints this host's part of TOTAL.
compute_share() { echo $((($1 + host_count - 1 - host_index) / host_count)); }

# run_side_load PHASE_NAME START_TIME SECONDS
run_side_load() {
  local name=${1%%-*} count flags seconds=$(($3 - side_setup_s))
  local shared=(hot-file --shared-file "/side/$name" --process-index "$host_index" --process-count "$host_count")
  case $1 in
    merged-commits)
      count=$(compute_share "$merged_rate")
      flags=("${shared[@]}" --files 3 --rate "$count" --clients 25 --duration "${seconds}s") ;;
    strict-writers)
      count=$(compute_share "$strict_writer_count")
      flags=("${shared[@]}" --strict --concurrency "$count" --clients "$count" --duration "$((seconds / 2))s") ;;
    large-commits)
      count=$(compute_share "$large_commit_count")
      flags=(large-commit --concurrency "$count" --clients "$count" --duration "$((seconds / 3))s") ;;
    followers)
      count=$(compute_share "$follower_count")
      flags=(follow --clients "$count" --files $(((count + 4) / 5)) --rate "$(compute_share "$followed_rate")"
        --duration "${seconds}s") ;;
    *) return 0 ;;
  esac
  ((count == 0)) || record_check "${name}_answers" cowstore bench "${flags[@]}" --json --breakdown --keep-files \
    --seed "$SRANDOM" --latency-log "$name-1.csv" --users "$data_directory/$host-users" --parent /side \
    --start-at "$(format_time $(($2 + side_setup_s)))"
}
