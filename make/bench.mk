.PHONY: bench bench-opa

# Example: make bench BENCH_FLAGS='--duration 5m'
bench:
	go run ./bench $(BENCH_FLAGS)

bench-opa:
	cd bench/opa && go run -mod=mod . -actions 100000
