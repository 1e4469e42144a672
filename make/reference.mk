.PHONY: reference

# Rewrites the generated parts of the pages in docs/reference. Without -rewrite, the same tests fail if a page is stale.
reference:
	go test -count 1 -run 'ReferenceIsCurrent|DocumentMatchesRegistry' ./cmd/plimsoll ./test/reference ./test/manual ./internal/engine/rules -rewrite
