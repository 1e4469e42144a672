.PHONY: test-faults test-faults-short test-model-long

# Every scenario at 30,000 actions/s, with its time limits. It needs Linux, 32 idle vCPUs and 48 GiB, and takes about two hours.
test-faults:
	go test -tags faults -count 1 -timeout 4h -parallel 1 -v ./test/faults/...

# Safety and progress only, at 1,000 actions/s for each core.
test-faults-short:
	go test -tags faults -count 1 -timeout 30m -parallel 2 -short ./test/faults/...

test-model-long:
	go test -count 1 -timeout 4h -v -run MatchesModel ./test/model -rapid.seed 0 -rapid.checks 100000
