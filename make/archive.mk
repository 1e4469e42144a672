# Tests the archive against a real S3 server: conda-forge's SeaweedFS, on loopback. Installing it needs micromamba.

WEED := $(CURDIR)/.tools/seaweedfs/bin/weed

.PHONY: test-archive

$(WEED):
	micromamba create --yes --quiet --prefix "$(CURDIR)/.tools/seaweedfs" --channel conda-forge seaweedfs

test-archive: $(WEED)
	go test -tags s3 -count 1 -timeout 10m -run S3 $(TEST_FLAGS) ./test/e2e -weed "$(WEED)"
