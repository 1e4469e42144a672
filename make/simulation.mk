SEEDS ?= 10000
FIRST_SEED ?= 1

.PHONY: simulation simulation-mutants recovery-model

simulation:
	go test -timeout 0 -run 'TestRandom|TestWrongClocks' ./test/simulation ./internal/raftlog/replica -seed $(FIRST_SEED) -seeds $(SEEDS)

simulation-mutants:
	go test -timeout 0 -tags faults -v -run TestMutants ./internal/raftlog/replica ./test/simulation

recovery-model:
	go test -timeout 0 -v ./test/recoverymodel -long
