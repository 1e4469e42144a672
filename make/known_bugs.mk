.PHONY: test-known-bugs

# Fails unless each open bug still shows. It needs Python 3.11.
test-known-bugs: kubernetes-tools .tools/plimsoll-0.1.0
	PLIMSOLL_TOOLS="$(CURDIR)/.tools" go test -tags knownbugs -count 1 -timeout 45m -parallel 4 -v $(TEST_FLAGS) ./test/knownbugs
