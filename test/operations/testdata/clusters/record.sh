#!/usr/bin/env bash
# Usage: record.sh COMMIT HOST OUTPUT.tar.gz
# Records a cluster with the programs of COMMIT, for TestRecordedClusters. HOST is a loopback address that no test uses
# for another purpose: the replicas' logs contain it.
#
# The archive has three catalog replicas and three block servers after a crash, a backup, and two manifests.
# backup.jsonl describes the backup and cluster.jsonl the cluster. Each line has the arguments of a command, and the
# exit code and the JSON output or SHA-256 digest that COMMIT gave.
set -euo pipefail
export CGO_ENABLED=0 COWSTORE_CONFIG=admin.toml
commit=$1 host=$2 output=$(realpath "$3")
script_directory=$(dirname "$(realpath "$0")")
work_directory=$(mktemp -d)
trap 'kill -KILL $(jobs -p) 2>/dev/null; rm -rf "$work_directory"' EXIT
declare -A pids
catalogs=(c1 c2 c3) servers=(b1 b2 b3)

build_programs() {
  git -C "$script_directory/../../../.." archive --prefix source/ "$commit" | tar -C "$work_directory" -x
  cd "$work_directory/source"
  # The only change to the release: the archive's certificates must not expire.
  sed -i -E 's/(Lifetime +=) [0-9]+ \* year/\1 200 * year/' "$(find internal -name authority.go -not -path "*/provision/*")"
  cp -r "$script_directory/recorder" cmd
  [[ -e lock.go ]] || rm cmd/recorder/locks.go
  go build -buildvcs=false -o ../bin/ ./cmd/cowstore ./cmd/recorder
  PATH=$work_directory/bin:$PATH
}

start_nodes() {
  for name in "$@"; do
    [[ $name == c* ]] && role=catalog || role=block-server
    cowstore "$role" run --config "$name/node.toml" 2>>"../$name.log" &
    pids[$name]=$!
  done
}

stop_processes() {
  for name in "${@:2}"; do kill "-$1" "${pids[$name]}"; done
  for name in "${@:2}"; do wait "${pids[$name]}" 2>/dev/null || true; done
}

# Usage: generate_content SEED SIZE
generate_content() { seq -f "$1 %g" "$2" | dd bs="$2" count=1 iflag=fullblock status=none || true; }

# Usage: write_directory USER. Writes /USER with every kind of entry, version and deletion.
write_directory() {
  local user=$1 root=/$1
  cowstore mkdir "$root/empty"
  cowstore user add "$user" --output "$user.toml"
  cowstore grant "$user" write "$root"
  cowstore grant reader read "$root/shot"
  cowstore quota set "$root" 1GiB
  local -x COWSTORE_CONFIG=$user.toml
  generate_content "$user scene" 21000 | tee ../expected | cowstore put - "$root/shot/scene"
  cowstore clone "$root/shot/scene" "$root/shot/clone"
  for offset in 100 4000 9000; do
    generate_content "patch $offset" 200 >../patch
    cowstore patch "$root/shot/scene" --write "$offset=../patch"
    dd if=../patch of=../expected bs=1 seek="$offset" conv=notrunc status=none
  done
  cowstore get "$root/shot/scene" - | cmp - ../expected
  # At feature level 2, this version consists of shifted slices of the previous one.
  (echo inserted && cat ../expected) >../shifted
  cowstore put ../shifted "$root/shot/scene" --force
  cowstore patch "$root/shot/clone" --write 1MiB=../patch --to "$root/shot/sparse"
  cowstore patch "$root/shot/clone" --truncate 5000
  cowstore put - "$root/shot/empty file é" </dev/null
  cowstore clone -r "$root/shot" "$root/deleted-shot"
  cowstore rm -r "$root/deleted-shot"
  for name in deleted replaced renamed; do generate_content "$user $name" 5000 | cowstore put - "$root/$name"; done
  cowstore rm "$root/deleted"
  cowstore mv "$root/renamed" "$root/replaced" --force
  recorder write "$root"
  deleted_paths+=("$root/deleted" "$root/deleted-shot/scene" "$root/deleted-shot/sparse")
}

record_json() {
  local exit_code=0 value
  value=$(cowstore --json "$@" 2>/dev/null) || exit_code=$?
  jq -nc --argjson code "$exit_code" --argjson value "${value:-null}" \
    '{arguments: $ARGS.positional, exit_code: $code, json: $value}' --args -- --json "$@"
}

record_digest() {
  local digest
  digest=$(cowstore "$@" | sha256sum)
  jq -nc --arg digest "${digest%% *}" '{arguments: $ARGS.positional, sha256: $digest}' --args -- "$@"
}

record_manifest() {
  record_json ls -r /
  record_json user ls
  record_json quota ls
  record_json config get
  for user in reader revoked; do
    record_json stat /alice/shot/scene --config "$user.toml"
    record_json stat /alice/replaced --config "$user.toml"
  done
  record_json mkdir /alice/shot/denied --config reader.toml
  record_json patch /alice/replaced --truncate 2GiB --config alice.toml
  (cowstore ls -r / --json | jq -r '.[] | select(.type != "directory").path' && printf '%s\n' "${deleted_paths[@]}") |
    while read -r path; do
      record_json stat "$path"
      record_json history "$path"
      for version in $(cowstore history "$path" --json | jq '.[] | select(.type == "file").version'); do
        record_digest get "$path" - --version "$version"
      done
    done
}

build_programs
mkdir "$work_directory/cluster"
cd "$work_directory/cluster"
cowstore init --dir . --catalog "c1=$host:7401" --catalog "c2=$host:7402" --catalog "c3=$host:7403" \
  --metrics-address "$host:0" --set block_size=4KiB --set epoch_interval=200ms --set grace_period=0 \
  --set retention=30d --set lease_ttl=1h
for index in 1 2 3; do
  cowstore init block-server "b$index" --dir . --machine "b$index" --store data=64MiB --address "$host:741$index" \
    --metrics-address "$host:0"
done
start_nodes "${catalogs[@]}" "${servers[@]}"
cowstore status --wait --timeout 1m
cowstore user add reader --output reader.toml
cowstore user add revoked --output revoked.toml
cowstore grant revoked read /
write_directory alice
cowstore user revoke revoked

# The restore puts the earlier changes into the state's tables. The later ones are only in the log.
cowstore catalog backup ../first.backup
stop_processes TERM "${catalogs[@]}"
rm -r c?/data
cowstore catalog restore ../first.backup --dir .
start_nodes "${catalogs[@]}"
cowstore status --wait --timeout 1m
cowstore verify
cowstore gc resume
cowstore gc run --wait
write_directory bob
cowstore catalog backup catalog.backup
record_manifest >backup.jsonl

# The log of c1 lacks the last commits.
stop_processes KILL c1
write_directory carol
coproc recorder hold /carol
pids[recorder]=$COPROC_PID
read -r -u "${COPROC[0]}"
record_manifest >cluster.jsonl
[[ ! -e ../source/lock.go ]] || record_json lock ls >>cluster.jsonl
stop_processes KILL recorder c2 c3 "${servers[@]}"
tar --owner=0 --group=0 --sparse --sort=name -czf "$output" .
