#!/bin/bash
# Usage: test/mountcache/run_eager.sh COMMAND... Runs COMMAND, from the repository's root, with Go builds in which a mount
# caches a directory again within milliseconds of a change. Most tests of the mount otherwise finish before it would.
set -euo pipefail
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
replacements=()

replace_constant() { # Usage: replace_constant FILE NAMES VALUES
  grep -q "^[[:space:]]*$2 *= " "$1" || { echo "$1 does not declare $2" >&2; exit 2; }
  sed -E "s/^([[:space:]]*$2) *= .*/\1 = $3/" "$1" > "$directory/${#replacements[@]}.go"
  replacements+=("\"$PWD/$1\": \"$directory/${#replacements[@]}.go\"")
}
replace_constant internal/catalog/namespace/directory_copies.go quietPeriod 0
replace_constant internal/catalog/marks/term.go "minBusyPeriod, maxBusyPeriod" "2 * time.Millisecond, 8 * time.Millisecond"
replace_constant internal/client/dircache/load.go "minRetryDelay, maxRetryDelay" "time.Millisecond, time.Millisecond"
(IFS=,; echo "{\"Replace\": {${replacements[*]}}}") > "$directory/overlay.json"
GOFLAGS="${GOFLAGS:-} -overlay=$directory/overlay.json" "$@"
