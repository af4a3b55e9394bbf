#!/usr/bin/env bash
# recorded-18: this seed fails on d2eca42.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/replay.bash"
replay_seed 801132 "the status is healthy"
