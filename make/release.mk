.PHONY: release fixture

RELEASE_PLATFORMS ?= linux-amd64 linux-arm64 darwin-amd64 darwin-arm64

release: $(addprefix archive-,$(RELEASE_PLATFORMS))
	cd dist && sha256sum plimsoll-$(VERSION)-*.tar.gz > plimsoll-$(VERSION).sha256

archive-%: NAME = plimsoll-$(VERSION)-$*
archive-%:
	GOOS=$(word 1,$(subst -, ,$*)) GOARCH=$(word 2,$(subst -, ,$*)) \
		go build -trimpath -ldflags "-s $(VERSION_FLAG)" -o dist/$(NAME)/plimsoll ./cmd/plimsoll
	mkdir -p dist/$(NAME)/api
	cp api/action.proto api/openapi.yaml dist/$(NAME)/api
	cp -R LICENSE README.md CHANGELOG.md deploy docs journal dist/$(NAME)
	tar -C dist -czf dist/$(NAME).tar.gz $(NAME)
	rm -r dist/$(NAME)

# Writes the stored data that every later release must open.
fixture:
	go test -count 1 ./test/compatibility -run TestWriteFixture -write-release $(or $(RELEASE),$(error set RELEASE, such as RELEASE=v0.2.0))
