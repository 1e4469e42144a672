# Tests the archive against a real S3 server: conda-forge's SeaweedFS, on loopback, and its Parquet files with DuckDB.
# Installing them needs micromamba.

WEED := $(CURDIR)/.tools/seaweedfs/bin/weed
DUCKDB := $(CURDIR)/.tools/duckdb/bin/duckdb

.PHONY: test-archive

$(WEED):
	micromamba create --yes --quiet --prefix "$(CURDIR)/.tools/seaweedfs" --channel conda-forge seaweedfs

$(DUCKDB):
	micromamba create --yes --quiet --prefix "$(CURDIR)/.tools/duckdb" --channel conda-forge duckdb-cli

test-archive: $(WEED) $(DUCKDB)
	go test -tags s3,duckdb -count 1 -timeout 10m -run 'S3|DuckDB' $(TEST_FLAGS) ./test/e2e -weed "$(WEED)" -duckdb "$(DUCKDB)"
