.PHONY: test-browser test-delivery

# Needs chromium and $(ALERTMANAGER) on PATH. Set PLIMSOLL_SCREENSHOT_DIRECTORY to keep screenshots.
test-browser:
	go test -tags browser -count 1 $(TEST_FLAGS) ./test/browser -alertmanager $(ALERTMANAGER)

# Needs promtool and $(ALERTMANAGER) on PATH: Debian's packages prometheus and prometheus-alertmanager.
ALERTMANAGER ?= prometheus-alertmanager
test-delivery:
	go test -tags alertmanager -count 1 $(TEST_FLAGS) ./test/delivery -alertmanager $(ALERTMANAGER)
