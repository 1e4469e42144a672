SEEDS ?= 10000
FIRST_SEED ?= 1

.PHONY: simulation simulation-mutants recovery-model test-model-long

simulation:
	go test -timeout 0 -run 'TestRandom|TestWrongClocks' ./test/simulation ./internal/raftlog/replica -seed $(FIRST_SEED) -seeds $(SEEDS)

simulation-mutants:
	go test -timeout 0 -tags faults -v -run TestMutants ./internal/raftlog/replica ./test/simulation

recovery-model:
	go test -timeout 0 -v ./test/recoverymodel -long

# Compares the product with the independent model on 100,000 random histories for each test, with fresh seeds.
test-model-long:
	RAPID_SEED=0 RAPID_CHECKS=100000 go test -count 1 -timeout 0 -v -run 'Match(es)?Model' ./test/model
