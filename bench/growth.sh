#!/bin/bash
# Grows a fleet under load while random nodes fail. See docs/internals/simulator.md.
#
# Run it at once on every machine with the same options, and with the roles of that machine:
#   growth.sh OPTIONS node INDEX | generator INDEX | operator
# Afterwards, with the output directories of all generators in one place:
#   growth.sh --start TIME summary DIRECTORY...
set -euo pipefail

binaries=bin      # has plimsoll and bench
credentials=      # has the output of `plimsoll certs`, for n1 to n3, each valid for every host; tokens.yaml; admin.token
nodes=            # HOST:PORT of each node, three for each cell; PORT+1 is that of its peers
start=            # Unix time
data=growth-data
output=growth-output
# Each stage is CELLS@ADDED@LOADED: the fleet has CELLS from second ADDED, and the load of as many from second LOADED.
stages=2@0@2,4@55@85,10@125@128
rebalances=60,195,240
end=320           # the second at which the load ends
generators_per_cell=3
load='--scale 3.3333 --rate 100000 --garbage-gib 12'
faults=50,15,1    # the second of the first fault, the seconds between two, and the seed
serve_flags=      # further flags of each node
slow_cell=        # CELL@SECOND@CPUS: from that second, the leader of that cell, such as c5, runs only on those CPUs. The cell has no other fault.

while [[ ${1:-} == --* ]]; do
  name=${1#--}
  name=${name//-/_}
  [[ -v $name ]] || { echo "unknown option $1" >&2; exit 1; }
  printf -v "$name" %s "$2"
  shift 2
done
IFS=, read -ra addresses <<< "$nodes"
IFS=@ read -r slow_cell_name slow_second slow_cpus <<< "$slow_cell"
client_flags=(--tls-ca "$credentials/ca.crt" --token-file "$credentials/admin.token")

sleep_until() { sleep "$(awk -v due=$((start + $1)) -v now="$EPOCHREALTIME" 'BEGIN { printf "%.3f", (due > now ? due - now : 0) }')"; }
log_event() { awk -v start="$start" -v now="$EPOCHREALTIME" -v text="$*" 'BEGIN { printf "%.1f s: %s\n", now - start, text }'; }
list_servers() { printf 'https://%s,https://%s,https://%s' "${addresses[@]:3*$1:3}"; }

# find_stage_time FIELD CELL prints ADDED (2) or LOADED (3) of the first stage that has the cell with that index.
find_stage_time() { tr , '\n' <<< "$stages" | awk -F@ -v field="$1" -v cell="$2" '$1 > cell { print $field; exit }'; }

write_cell_map() {
  local own_cell=$1 seed_count=${stages%%@*} cell
  echo cells:
  for ((cell = 0; cell < seed_count; cell++)); do
    echo "  - {name: c$((cell + 1)), servers: [$(list_servers $cell)], default: true}"
  done
  ((own_cell < seed_count)) || echo "  - {name: c$((own_cell + 1)), servers: [$(list_servers "$own_cell")]}"
}

# list_faults prints the second, the node and the kind of each fault. A cell has one in 45 s at most, so it keeps its majority.
list_faults() {
  local first gap seed second index kind last_fault=()
  IFS=, read -r first gap seed <<< "$faults"
  RANDOM=$seed
  for ((second = first; second < end - 20; second += gap)); do
    for _ in {1..100}; do
      index=$((RANDOM % ${#addresses[@]}))
      kind=$((RANDOM % 3))
      [[ c$((index / 3 + 1)) != "$slow_cell_name" ]] || continue
      if ((second > $(find_stage_time 2 $((index / 3))) && second - ${last_fault[index / 3]:--45} >= 45)); then
        last_fault[index / 3]=$second
        ((kind == 0)) && echo "$second $index pause" || echo "$second $index kill"
        break
      fi
    done
  done
}

start_node() {
  local index=$1 first=$(($1 / 3 * 3)) peers= member address
  for member in 0 1 2; do
    address=${addresses[first + member]}
    peers+=,n$((member + 1))=${address%:*}:$((${address##*:} + 1))
  done
  local port=${addresses[index]##*:}
  # shellcheck disable=SC2086 # serve_flags is a list of flags.
  "$binaries/plimsoll" serve $serve_flags --name n$((index % 3 + 1)) --data-dir "$data/$index" --listen "0.0.0.0:$port" --peer-listen 0.0.0.0:$((port + 1)) \
    --peers "${peers#,}" --cell-map "$output/cells-$index.yaml" --cell c$((index / 3 + 1)) --tokens "$credentials/tokens.yaml" \
    --tls-cert "$credentials/n$((index % 3 + 1)).crt" --tls-key "$credentials/n$((index % 3 + 1)).key" --tls-ca "$credentials/ca.crt" >> "$output/node-$index.log" 2>&1 &
  node_pid=$!
}

limit_cpus_of_leader() {
  sleep_until "$slow_second"
  "$binaries/plimsoll" status --server "https://${addresses[$1]}" "${client_flags[@]}" --output json | jq -e '.node == .control_leader' > /dev/null || return 0
  log_event "limit node $1 of $slow_cell_name to the CPUs $slow_cpus"
  taskset --all-tasks --cpu-list --pid "$slow_cpus" "$node_pid" > /dev/null
}

# record_machine prints, for each second of the load, the cores that were busy, that waited for a disk, and that the host withheld.
record_machine() {
  while ((EPOCHSECONDS <= start + end)); do
    echo "$((EPOCHSECONDS - start)) $(head -1 /proc/stat)"
    sleep 1
  done | awk '{ busy = $3 + $4 + $5 + $8 + $9; total = busy + $6 + $7 + $10 }
    NR > 1 { scale = '"$(nproc --all)"' / (total - last[0]); printf "%d %.2f %.2f %.2f\n", $1, (busy - last[1]) * scale, ($7 - last[2]) * scale, ($10 - last[3]) * scale; fflush() }
    { last[0] = total; last[1] = busy; last[2] = $7; last[3] = $10 }'
}

# run_node ends, with its node, on SIGTERM. A killed node is down for 5 s, and a paused one for 3 s.
run_node() {
  local second index kind
  write_cell_map $(($1 / 3)) > "$output/cells-$1.yaml"
  trap 'kill -KILL $node_pid' EXIT
  record_machine > "$output/machine-$1" &
  start_node "$1"
  (($1 > 0)) || until "$binaries/plimsoll" cells init --server "$(list_servers 0)" "${client_flags[@]}"; do sleep 0.5; done
  [[ c$(($1 / 3 + 1)) != "$slow_cell_name" ]] || limit_cpus_of_leader "$1" &
  while read -r second index kind; do
    ((index == $1)) || continue
    sleep_until "$second" & wait $!
    log_event "$kind node $index of c$((index / 3 + 1))"
    if [[ $kind == pause ]]; then
      kill -STOP $node_pid && sleep 3 && kill -CONT $node_pid
    else
      kill -KILL $node_pid && sleep 5 && start_node "$1"
    fi
  done < <(list_faults)
  wait $node_pid
}

run_generator() {
  sleep_until "$(find_stage_time 3 $(($1 / generators_per_cell)))"
  local servers
  servers=$(list_servers $(($1 % ${stages%%@*})))
  until "$binaries/plimsoll" status --server "$servers" "${client_flags[@]}" &> /dev/null; do sleep 0.5; done
  record_machine > "$output/generator-machine-$1" &
  # shellcheck disable=SC2086 # load is a list of flags.
  exec "$binaries/bench" --fleet --server "$servers" "${client_flags[@]}" --cluster-prefix "g$1-" \
    --end-at $((start + end)) --samples "$output/samples-$1" --json $load > "$output/result-$1.json" 2> "$output/generator-$1.log"
}

run_command() {
  log_event "plimsoll $*"
  "$binaries/plimsoll" "$@" --server "$(list_servers 0)" "${client_flags[@]}" || log_event "failed with code $?"
  log_event done
}

# summarize_rebalance prints the loads and the number of moves.
summarize_rebalance() { awk '/ owns cluster / { count++; next } !/ (load|pin|drain|REASON)$/ && NF { print; fflush() } END { print count + 0, "moves" }'; }

run_operator() {
  local cell second
  # A long rebalance must not delay a cell, whose load comes on time.
  for ((cell = ${stages%%@*}; cell < ${#addresses[@]} / 3; cell++)); do
    sleep_until "$(find_stage_time 2 $cell)"
    run_command cells add c$((cell + 1)) "$(list_servers $cell)"
  done &
  for second in ${rebalances//,/ }; do
    sleep_until "$second"
    run_command cells rebalance | summarize_rebalance
  done
  wait
  sleep_until $((end - 10))
  run_command cells rebalance --dry-run | summarize_rebalance
  run_command status --fleet | awk '/ s: / { print } / current/ { current++ } / unchecked/ { unchecked++ } END { print current + 0, "lines current,", unchecked + 0, "unchecked" }'
}

# print_percentiles reads latencies.
print_percentiles() {
  sort -n | awk -v name="$1" '{ v[NR] = $1 } END { if (NR) printf "%-14s %7d alerts, p50 %6.0f, p99 %6.0f, max %6.0f ms\n", name, NR, v[int(NR * 0.5) + 1], v[int(NR * 0.99) + 1], v[NR] }'
}

print_summary() {
  local from overlap_start cell
  mapfile -t results < <(find "$@" -name 'result-*.json')
  jq -rs --argjson start "$start" '"\(map(select(.verified)) | length) of '${#results[@]}' generators verified; \(map(.actions) | add) actions, " +
    "\(map(.checked_per_second) | add | round) checked a second; \(map(.statuses) | add) statuses; generators at most \(map(.max_generator_delay_ms) | max) ms late",
    "all loads ran from \(map(.start_time) | max - $start | ceil) s; the last verdict came at \(map(.start_time + .checked_seconds) | max - $start | . * 10 | round / 10) s"' "${results[@]}"
  overlap_start=$(jq -s --argjson start "$start" 'map(.start_time) | max - $start | ceil' "${results[@]}")
  list_latencies() { find "${@:3}" -name 'samples-*' -exec awk -v from=$((start + $1)) -v to=$((start + $2)) -v cell="${cell:-}" '$1 >= from && $1 < to && (cell == "" || $NF == cell) { print $2 }' {} +; }
  for ((from = 0; from < end; from += 10)); do list_latencies $from $((from + 10)) "$@" | print_percentiles "from $from s"; done
  list_latencies 0 $((end + 1)) "$@" | print_percentiles "whole run"
  list_latencies "$overlap_start" $((end + 1)) "$@" | print_percentiles "full load"
  for cell in $(find "$@" -name 'samples-*' -exec awk '{ print $NF }' {} + | sort -uV); do
    list_latencies "$overlap_start" $((end + 1)) "$@" | print_percentiles "  in $cell"
  done
}

[[ ${1:-} == summary ]] || mkdir -p "$output" "$data"
case ${1:-} in
  node) run_node "$2" ;;
  generator) run_generator "$2" ;;
  operator) run_operator ;;
  faults) list_faults ;;
  summary) print_summary "${@:2}" ;;
  *) echo "expected node INDEX, generator INDEX, operator, faults or summary DIRECTORY..." >&2; exit 1 ;;
esac
