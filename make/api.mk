.PHONY: test-cells bench-api

# Moves clusters between ten three-node cells, under load and with crashes.
test-cells:
	go test -count 1 -timeout 30m -v -run UnderLoad ./test/cells -cells 10 -moves 100 -rate 10000

bench-api:
	go test -run '^$$' -bench . -benchtime 1x -count 3 ./test/e2e
	go test -run '^$$' -bench Sender -count 3 ./client
