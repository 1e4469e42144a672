.PHONY: bench

# Example: make bench BENCH_FLAGS='--duration 5m'
bench:
	go run ./bench $(BENCH_FLAGS)
