# shellcheck disable=SC2034,SC2154 # This file shares variables with the scripts that source it.
# Sourced by every script below this directory. Run a script from the root of a cowstore checkout.
#
# Exit status: 0 if the promise held, 1 if the bug showed, 2 if the script could not set up its case.
# With --control, a script leaves out its trigger, and must exit 0.
# COWSTORE_BINARY names an executable to use instead of a build.
script_directory=$(dirname "$(realpath "$0")")
repository=$(git rev-parse --show-toplevel) && [ -d "$repository/cmd/cowstore" ] || { echo "run this from a cowstore checkout"; exit 2; }
work_directory=$(mktemp -d)
is_control=false
[ "${1:-}" != --control ] || is_control=true
export PATH=$work_directory/bin:$PATH COWSTORE_CONFIG=$work_directory/cluster/admin.toml PYTHONPATH=$repository/python PYTHONDONTWRITEBYTECODE=1

report_pass() { echo "PASS: $*"; exit 0; }
report_bug() { echo "BUG: $*"; exit 1; }
report_setup_error() { echo "SETUP ERROR: $*"; exit 2; }

# add_cleanup registers a shell command. At exit the commands run in reverse order.
cleanup_commands=()
add_cleanup() { cleanup_commands=("$1" "${cleanup_commands[@]}"); }
run_cleanup() {
  cd /
  for command in "${cleanup_commands[@]}"; do eval "$command"; done >/dev/null 2>&1
  rm -rf --one-file-system "$work_directory"
}
trap run_cleanup EXIT
trap 'exit 2' INT TERM

# build_client builds the Go file $1 beside the script as the command $2, inside the module, and changes no file of the checkout.
build_client() {
  echo "{\"Replace\": {\"$repository/cmd/$2/main.go\": \"$script_directory/$1\"}}" > "$work_directory/overlay.json"
  (cd "$repository" && CGO_ENABLED=0 go build -overlay "$work_directory/overlay.json" -o "$work_directory/bin/$2" "./cmd/$2") || report_setup_error "cannot build $1"
}

# reserve_addresses keeps other clusters from allocating a stopped node's ports. `tail` holds the sockets until the script exits.
reserve_addresses() {
  PYTHONPATH=$repository/python:$repository/python/tests /usr/bin/python3 -c 'import subprocess, support, sys
subprocess.Popen(sys.argv[2:], cwd="/", pass_fds=support.Cluster(sys.argv[1]).reserve_addresses())' \
    "$work_directory/cluster" tail --pid=$$ -f /dev/null </dev/null >/dev/null 2>&1
}

# start_cluster passes its arguments to `dev up`, after short timers.
start_cluster() {
  add_cleanup "cowstore dev down --dir '$work_directory/cluster'"
  cowstore dev up --dir "$work_directory/cluster" --block-servers 4 --set block_size=64KiB --set epoch_interval=200ms \
    --set lease_ttl=10s --set retention=2s --set grace_period=1s --set cycle_interval=1s "$@" >/dev/null || report_setup_error "dev up failed"
  reserve_addresses || report_setup_error "cannot reserve the ports of the nodes"
}
start_nodes() { for name; do cowstore dev start "$name" --dir "$work_directory/cluster" >/dev/null; done; }
stop_nodes() { for name; do cowstore dev stop "$name" --dir "$work_directory/cluster" >/dev/null; done; }
get_pid() { cowstore dev ls --dir "$work_directory/cluster" --json | jq -r ".[] | select(.name == \"$1\").pid"; }
get_leader() { cowstore status --json | jq -r .leader; }

# wait_until runs the command $2... until it succeeds, and fails after $1 seconds.
wait_until() {
  local deadline=$((SECONDS + $1))
  until "${@:2}"; do [ $SECONDS -lt $deadline ] || return 1; sleep 0.2; done
}

# start_mount mounts the store on the new directory $1 with the flags $2..., logs to $1.log, and sets mount_pid.
start_mount() {
  local mount_point=$work_directory/$1
  mkdir -p "$mount_point"
  cowstore mount "$mount_point" --recovery-directory "$work_directory/recovery" "${@:2}" >>"$mount_point.log" 2>&1 &
  mount_pid=$!
  add_cleanup "kill -CONT $mount_pid; kill -KILL $mount_pid; fusermount3 -uz '$mount_point'"
  wait_until 60 mountpoint -q "$mount_point" || report_setup_error "mount $1 did not start"
}

mkdir "$work_directory/bin" "$work_directory/recovery"
if [ -n "${COWSTORE_BINARY:-}" ]; then
  ln -s "$COWSTORE_BINARY" "$work_directory/bin/cowstore"
else
  (cd "$repository" && CGO_ENABLED=0 go build -o "$work_directory/bin/cowstore" ./cmd/cowstore) || report_setup_error "cannot build cowstore"
  export COWSTORE_BINARY=$work_directory/bin/cowstore
fi
cd "$work_directory" || exit 2
