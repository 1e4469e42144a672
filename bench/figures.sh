#!/bin/bash
# Runs loads of bench/loads.sh, by default all but the one of 20 minutes, and prints one line for each. It needs jq, and exits with code 1 if a run fails its verification.
# Latencies are in milliseconds. cpu_us and rss_mib are the highest of the three nodes.
# late_p99 and late_max are the generator's own delay, and stolen_s is the CPU time that the hypervisor withheld during the load.
# Usage: [SEED=N] bench/figures.sh BENCH_EXECUTABLE PLIMSOLL_EXECUTABLE OUTPUT_DIRECTORY [LOAD...]
set -euo pipefail
source "$(dirname "$0")/loads.sh"
bench=$1 binary=$2 output_directory=$3
shift 3
[ $# -gt 0 ] || set -- $(printf '%s\n' "${!flags_by_load[@]}" | grep -vx ten-times-long | sort)
summary='"seed=\(.seed) verified=\(.verified) samples=\(.latency.samples) p50=\(.latency.p50_ms) p99=\(.latency.p99_ms) max=\(.latency.max_ms)"
	+ (.release | if . then " p99_largest=\(.largest.p99_ms) p99_affected=\(.other_affected.p99_ms) p99_healthy=\(.healthy.p99_ms) violations/s=\(.violations_per_second | round)" else "" end)
	+ (.disturbance | if . then " p99_quiet=\(.latency.p99_ms) relayed/s=\(.checked_per_second | round)" else "" end)
	+ " checked/s=\(.checked_per_second | round) cpu_us=\([.nodes[].cpu_us_per_action] | max * 10 | round / 10)"
	+ " rss_mib=\([.nodes[].peak_resident_mib] | max | round) late_p99=\(.p99_generator_delay_ms) late_max=\(.max_generator_delay_ms) stolen_s=\(.stolen_cpu_seconds | round)"'
exit_code=0
for load in "$@"; do
	mkdir -p "$output_directory/$load"
	result=$output_directory/$load/result.json failure= SECONDS=0
	if ! (run_load "$bench" "$binary" "$output_directory" "$load" --json >"$result"); then
		exit_code=1 failure=" FAILED: see $output_directory/$load/log.txt"
	fi
	echo "$load: $(jq -r "$summary" "$result") run_s=$SECONDS$failure"
done
exit $exit_code
