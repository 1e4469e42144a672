# shellcheck shell=bash
# The named loads of bench/figures.sh and bench/phases.sh, which source this file. Each runs on three nodes of 8 cores, and needs 32 cores and 64 GiB.

reference="--bugs all=0.0003 --garbage-gib 4"
ten_times="--scale 10 --rate 300000 --bugs all=0.0001 --garbage-gib 12"
overload="--clusters 20 --rate 3000 --duration 15s --bugs all=0.003 --disturbance overload --disturbance-after 1s --overload-duration 4s"
declare -A flags_by_load=(
	[reference]="$reference --duration 20s --pregenerate 20s"
	[reference-kill]="$reference --duration 10s --pregenerate 10s --kill-after 5s"
	[archive]="$reference --duration 30s --pregenerate 30s --serve-argument=--archive-index-period=5s"
	[bad-release]="--preset bad-release"
	[bad-release-kill]="--preset bad-release --kill-after 14s"
	[bad-release-busy]="--preset bad-release --busy-cores 5"
	[bad-release-busy-kill]="--preset bad-release --busy-cores 5 --kill-after 14s"
	[many-clusters]="--preset many-clusters --duration 20s"
	[many-agents]="--preset many-clusters --duration 20s --sender agents"
	[many-agents-kill]="--preset many-clusters --duration 20s --sender agents --kill-after 10s"
	[ten-times]="$ten_times --duration 30s --pregenerate 30s"
	[ten-times-long]="$ten_times --duration 20m --pregenerate 3s --garbage-gib 30"
	[ten-times-kill]="$ten_times --duration 20s --pregenerate 20s --kill-after 12s"
	[backlog]="--backlog 8000000 --compress"
	[saturation]="$overload --overload-rate 450000"
	[overload]="$overload --overload-rate 900000"
)

# Runs one load with the seed $SEED, and writes its log to OUTPUT_DIRECTORY/LOAD/log.txt.
# Usage: run_load BENCH_EXECUTABLE PLIMSOLL_EXECUTABLE OUTPUT_DIRECTORY LOAD [BENCH_FLAG...]
run_load() {
	local bench=$1 binary=$2 load_directory=$3/$4 load=$4 flags archive_directory
	shift 4
	read -ra flags <<<"${flags_by_load[$load]:?unknown load, expected one of: ${!flags_by_load[*]}}"
	if [ "$load" = archive ]; then
		archive_directory=$(mktemp -d "$(realpath "$load_directory")/archive.XXXXXX")
		echo "archive: {url: '$archive_directory'}" >"$load_directory/config.yaml"
		flags+=(--config "$load_directory/config.yaml")
	fi
	taskset -c 24-31 "$bench" --binary "$binary" --cpu-sets 0-7,8-15,16-23 --seed "${SEED:-1}" "${flags[@]}" "$@" 2>"$load_directory/log.txt"
}
