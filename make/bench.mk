.PHONY: bench bench-opa bench-jetstream

# Example: make bench BENCH_FLAGS='--duration 5m'
bench:
	go run ./bench $(BENCH_FLAGS)

bench-opa:
	cd bench/opa && go run -mod=mod . -actions 100000

# Example: make bench-jetstream BENCH_FLAGS='--backlog 8000000'
bench-jetstream:
	cd bench/jetstream && go run -mod=mod . $(BENCH_FLAGS)
