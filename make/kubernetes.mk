# Tests against a real Kubernetes control plane on loopback. They need micromamba to install it.

KUBERNETES_TOOLS := $(CURDIR)/.tools/kubernetes
ETCD_TOOLS := $(CURDIR)/.tools/etcd
KUBERNETES_TEST := PATH="$(ETCD_TOOLS):$(KUBERNETES_TOOLS)/bin:$$PATH" go test -tags kubernetes -count 1

.PHONY: kubernetes-tools test-kubernetes bench-kubernetes

kubernetes-tools: .tools/kubernetes/installed .tools/etcd/etcd

.tools/kubernetes/installed: make/kubernetes.mk
	rm -rf "$(KUBERNETES_TOOLS)"
	micromamba create --quiet --yes --prefix "$(KUBERNETES_TOOLS)" --override-channels --channel conda-forge \
		kubernetes-server=1.34.3 kubernetes-helm=4.2.0
	touch $@

# The etcd of conda-forge is too old: its progress notifications are unsound.
.tools/etcd/etcd: test/kubernetes/etcd/go.mod
	go build -C test/kubernetes/etcd -o "$(ETCD_TOOLS)/etcd" go.etcd.io/etcd/server/v3

test-kubernetes: kubernetes-tools
	$(KUBERNETES_TEST) -timeout 20m $(TEST_FLAGS) ./test/kubernetes

bench-kubernetes: kubernetes-tools
	$(KUBERNETES_TEST) -timeout 60m -run '^$$' -bench . -benchtime 1x $(TEST_FLAGS) ./test/kubernetes
