.PHONY: test-faults test-faults-short test-migration test-upgrade

# Every scenario at 30,000 actions/s, with its time limits. It needs Linux, 32 idle vCPUs and 48 GiB, and takes about two hours.
test-faults:
	go test -tags faults -count 1 -timeout 4h -parallel 1 -v ./test/faults/...

# Safety and progress only, at 1,000 actions/s for each core, with TLS, tokens and a webhook that must receive every alert.
test-faults-short:
	go test -tags faults -count 1 -short $(addsuffix ...,$(sort $(dir $(wildcard ./test/faults/*/*.go))))
	go test -tags faults -count 1 -timeout 30m -parallel 3 -short ./test/faults -secure

# Stops real cells of release 0.1.0 under load, and continues their data with this build. It needs the git history.
test-migration: .tools/plimsoll-0.1.0
	go test -tags faults -count 1 -timeout 30m -parallel 2 -short -p 1 -run TestMigration ./test/faults ./test/cells -release-0.1.0 "$(CURDIR)/$<"

# Upgrades real cells of releases 0.2.0 and 0.3.0 under load, one node at a time. It needs the git history.
test-upgrade: .tools/plimsoll-0.2.0 .tools/plimsoll-0.3.0
	go test -tags faults -count 1 -timeout 30m -parallel 2 -short -p 1 -run TestUpgrade ./test/faults ./test/cells \
		-release-0.2.0 "$(CURDIR)/.tools/plimsoll-0.2.0" -release-0.3.0 "$(CURDIR)/.tools/plimsoll-0.3.0"

COMMIT_0.1.0 := ad1817f
COMMIT_0.2.0 := 638c78a
COMMIT_0.3.0 := 8ed5ffff
.tools/plimsoll-0.1.0 .tools/plimsoll-0.2.0 .tools/plimsoll-0.3.0: .tools/plimsoll-%:
	rm -rf $@-source && mkdir -p $@-source
	git archive $(COMMIT_$*) | tar -x -C $@-source
	go build -C $@-source -tags faults -buildvcs=false -o "$(CURDIR)/$@" ./cmd/plimsoll
	rm -rf $@-source
