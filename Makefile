export CGO_ENABLED := 0

VERSION ?= $(shell git describe --tags --match "v*" --always --dirty 2>/dev/null)
VERSION_FLAG = -X main.releaseVersion=$(VERSION)
GOLANGCI_LINT := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

.PHONY: build test lint

build:
	go build -ldflags "$(VERSION_FLAG)" -o bin/plimsoll ./cmd/plimsoll

test:
	go test -timeout 30m ./...

lint:
	go vet ./...
	go run $(GOLANGCI_LINT) run ./...

include $(wildcard make/*.mk)
