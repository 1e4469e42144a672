export CGO_ENABLED := 0
# Makes every property test reproducible. test-properties draws fresh seeds.
export RAPID_SEED ?= 1

VERSION ?= $(shell git describe --tags --match "v*" --always --dirty 2>/dev/null)
VERSION_FLAG = -X main.releaseVersion=$(VERSION)
GOLANGCI_LINT := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

.PHONY: build test test-long test-race test-properties lint

build:
	go build -ldflags "$(VERSION_FLAG)" -o bin/plimsoll ./cmd/plimsoll

# The limits on parallelism bound the memory, which would otherwise grow with the number of cores.
PACKAGE_PARALLELISM ?= $(shell [ "$$(getconf _NPROCESSORS_ONLN)" -ge 16 ] && echo 6 || echo 3)
GO_TEST = go test -tags invariants -timeout 30m -p $(PACKAGE_PARALLELISM) -parallel 4
LONG_PACKAGES := ./test/cells ./test/model ./test/simulation

test:
	$(GO_TEST) $(filter-out $(shell go list $(LONG_PACKAGES)),$(shell go list ./...))

test-long:
	$(GO_TEST) $(LONG_PACKAGES)

# The race detector needs cgo.
test-race:
	CGO_ENABLED=1 go test -race -short -timeout 30m ./client/... ./internal/...

RAPID_CHECKS ?= 3000
PROPERTY_PACKAGES = $(shell go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | awk '/pgregory.net.rapid/ {print $$1}')
test-properties:
	RAPID_SEED=0 RAPID_CHECKS=$(RAPID_CHECKS) go test -tags invariants -count 1 -timeout 8h $(PROPERTY_PACKAGES)

lint:
	go vet ./...
	go run $(GOLANGCI_LINT) run ./...

include $(wildcard make/*.mk)
