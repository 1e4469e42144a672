#!/bin/bash
# Shows where the time goes in loads of bench/loads.sh that kill no node and are no backlog. The four default loads take about four minutes.
# Usage: [SEED=N] bench/phases.sh BENCH_EXECUTABLE PLIMSOLL_EXECUTABLE OUTPUT_DIRECTORY [LOAD...]
set -euo pipefail
source "$(dirname "$0")/loads.sh"
bench=$1 binary=$2 output_directory=$3
shift 3
[ $# -gt 0 ] || set -- reference bad-release many-clusters ten-times
for load in "$@"; do
	mkdir -p "$output_directory/$load"
	echo "== $load"
	run_load "$bench" "$binary" "$output_directory" "$load" --phases --profile-directory "$output_directory/$load" | tee "$output_directory/$load/result.txt"
done
