#!/usr/bin/env bash
# Times a node with an old disk from its start until it is ready: once by replay and once from a peer's checkpoint,
# after each given downtime, while the reference fleet keeps sending.
#
# Usage: bench/catch-up.sh PLIMSOLL_BINARY ACTIONS_PER_SECOND DOWNTIME_SECONDS...
set -euo pipefail
binary=$1 rate=$2
shift 2
directory=$(mktemp -d)
declare -A pids
trap 'kill -9 "${pids[@]}" 2>/dev/null; wait 2>/dev/null; rm -rf "$directory"' EXIT

start_node() {
  "$binary" serve --name "n$1" --data-dir "$directory/n$1" --runtime-dir "$directory/run" --listen "127.0.0.1:1742$1" \
    --peers n1=127.0.0.1:17431,n2=127.0.0.1:17432,n3=127.0.0.1:17433 --history-size 100Gi "${@:2}" 2>>"$directory/n$1.log" &
  pids[n$1]=$!
}

kill_node() {
  kill -9 "${pids[n$1]}"
  wait "${pids[n$1]}" 2>/dev/null || true
  unset "pids[n$1]"
}

wait_until_ready() { until curl -sf -o /dev/null "127.0.0.1:1742$1/readyz"; do kill -0 "${pids[n$1]}"; sleep 0.05; done; }

force_checkpoint() { curl -sf -o /dev/null "127.0.0.1:1742$1/v1/backup"; }

count_verdicts() { curl -s 127.0.0.1:17421/metrics | awk '/^plimsoll_verdicts_total/ { sum += $2 } END { printf "%d", sum }'; }

for index in 1 2 3; do start_node $index; done
wait_until_ready 1
"$binary" simulate --preset reference --rate "$rate" --duration 0 --server 127.0.0.1:17421,127.0.0.1:17422 &>"$directory/load.log" &
pids[load]=$!
until (($(count_verdicts) > 1800000)); do kill -0 "${pids[load]}"; sleep 0.5; done
for index in 1 2 3; do force_checkpoint $index; done
kill_node 3
mv "$directory/n3" "$directory/old-disk"
stopped_at=$SECONDS stopped_count=$(count_verdicts)

for downtime in "$@"; do
  while ((SECONDS - stopped_at < downtime)); do sleep 0.2; done
  force_checkpoint 1 # A node downloads only if the existing checkpoint of a peer is ahead of its own.
  for method in checkpoint:1 replay:1000000000000; do
    rm -rf "$directory/n3" "$directory/n3.log"
    cp -a "$directory/old-disk" "$directory/n3"
    missed_count=$(($(count_verdicts) - stopped_count)) started_at=$(date +%s%3N)
    start_node 3 --max-replay-actions "${method#*:}"
    wait_until_ready 3
    echo "${method%:*}: missed $missed_count actions, ready after $(($(date +%s%3N) - started_at)) ms"
    grep -oE '"(downloaded a checkpoint|loaded the state)".*' "$directory/n3.log" | sed 's/^/  /'
    kill_node 3
  done
done
