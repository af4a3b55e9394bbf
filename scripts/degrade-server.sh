#!/usr/bin/env bash
# Degrades one block server from the second second of a workload of scripts/benchmark.sh until its end.
#
#   DURING_LOAD="scripts/degrade-server.sh slow" scripts/benchmark.sh "mix --rate 800"
#
#   killed  by SIGKILL, and started again afterwards
#   paused  by SIGSTOP
#   slow    stopped for 180 ms of every 200
set -euo pipefail

name=block-server-1
pid=$("$COWSTORE" dev ls --dir "$CLUSTER_DIRECTORY" --json | jq --arg name "$name" '.[] | select(.name == $name) | .pid')
sleep 1
case $1 in
killed)
	kill -KILL "$pid"
	tail --pid "$BENCH_PID" -f /dev/null
	"$COWSTORE" dev start "$name" --dir "$CLUSTER_DIRECTORY" >/dev/null
	;;
paused | slow)
	trap 'kill -CONT "$pid"' EXIT
	while [[ -d /proc/$BENCH_PID ]]; do
		kill -STOP "$pid"
		sleep 0.18
		if [[ $1 == slow ]]; then kill -CONT "$pid"; fi
		sleep 0.02
	done
	;;
*) echo "fault \"$1\" is unknown: use killed, paused or slow" >&2 && exit 2 ;;
esac
