#!/usr/bin/env bash
# A DURING_LOAD command for benchmark.sh. It restarts one block server with an empty disk, and prints how long the repair took.
#
#   DURING_LOAD=scripts/replace-disk.sh scripts/benchmark.sh "mix --rate 900 --file-size 128MiB --duration 5s"
set -euo pipefail

server=block-server-2
start=$EPOCHREALTIME
data_directory=$("$COWSTORE" dev ls --dir "$CLUSTER_DIRECTORY" --json | jq -r ".[] | select(.name == \"$server\").data_directory")
"$COWSTORE" dev stop --dir "$CLUSTER_DIRECTORY" "$server" >/dev/null
# Deleting the files would load the disk that the other servers share.
mv "$data_directory" "$data_directory.replaced"
"$COWSTORE" dev start --dir "$CLUSTER_DIRECTORY" "$server" >/dev/null
until sleep 0.5 && "$COWSTORE" status --json | jq -e .healthy >/dev/null; do
	((SECONDS < 600)) || { echo "the cluster is not healthy after $SECONDS s" >&2 && exit 1; }
done
jq -nr "\"repair: seconds=\(($EPOCHREALTIME - $start) * 10 | round / 10)\""
