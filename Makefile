export CGO_ENABLED := 0

GOLANGCI_LINT := github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0

.PHONY: build test lint

build:
	go build -o bin/plimsoll ./cmd/plimsoll

test:
	go test -timeout 30m ./...

lint:
	go vet ./...
	go run $(GOLANGCI_LINT) run ./...

include $(wildcard make/*.mk)
