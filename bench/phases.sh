#!/bin/bash
# Shows where the time goes in four loads, on three nodes of 8 cores. It needs 32 cores and 64 GiB, and takes about six minutes.
# Usage: bench/phases.sh BENCH_EXECUTABLE PLIMSOLL_EXECUTABLE OUTPUT_DIRECTORY [LOAD...]
set -euo pipefail
bench=$1 binary=$2 output_directory=$3
shift 3
declare -A flags_by_load=(
	[reference]="--duration 40s --pregenerate 40s --bugs all=0.0003"
	[bad-release]="--preset bad-release"
	[many-clusters]="--preset many-clusters"
	[ten-times]="--scale 10 --rate 300000 --duration 60s --pregenerate 60s --bugs all=0.0001 --garbage-gib 12"
)
[ $# -gt 0 ] || set -- reference bad-release many-clusters ten-times
for load in "$@"; do
	read -ra flags <<<"${flags_by_load[$load]:?unknown load, expected reference, bad-release, many-clusters or ten-times}"
	mkdir -p "$output_directory/$load"
	echo "== $load"
	taskset -c 24-31 "$bench" --binary "$binary" --cpu-sets 0-7,8-15,16-23 --seed "${SEED:-1}" --phases --profile-directory "$output_directory/$load" \
		"${flags[@]}" 2>"$output_directory/$load/log.txt" | tee "$output_directory/$load/result.txt"
done
