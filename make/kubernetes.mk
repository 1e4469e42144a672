# Tests against a real Kubernetes control plane on loopback. They need micromamba to install it.

KUBERNETES_TOOLS := $(CURDIR)/.tools/kubernetes
ETCD_TOOLS := $(CURDIR)/.tools/etcd
KUBERNETES_TEST := PATH="$(ETCD_TOOLS):$(KUBERNETES_TOOLS)/bin:$$PATH" go test -tags kubernetes -count 1
# The version of k8s.io/kubernetes in test/kubernetes/quota/go.mod.
NEWEST_KUBERNETES := 1.37.2
NEWEST_API_SERVER := .tools/kubernetes-$(NEWEST_KUBERNETES)/bin/kube-apiserver
# Each test runs an API server, which takes about 400 MB. Most of the time it waits for a page.
KUBERNETES_PARALLELISM ?= 6

.PHONY: kubernetes-tools newest-api-server test-kubernetes test-kubernetes-oldest test-kubernetes-newest test-quota policy-oracles test-policies test-policies-long bench-policies bench-kubernetes

kubernetes-tools: .tools/kubernetes/installed .tools/etcd/etcd .tools/etcd/etcdctl

.tools/kubernetes/installed:
	rm -rf "$(KUBERNETES_TOOLS)"
	micromamba create --quiet --yes --prefix "$(KUBERNETES_TOOLS)" --override-channels --channel conda-forge \
		kubernetes-server=1.34.3 kubernetes-helm=4.2.0
	touch $@

# The etcd of conda-forge is too old: its progress notifications are unsound.
.tools/etcd/etcd: test/kubernetes/etcd/go.mod
	go build -C test/kubernetes/etcd -o "$(ETCD_TOOLS)/etcd" go.etcd.io/etcd/server/v3

.tools/etcd/etcdctl: test/kubernetes/etcd/go.mod
	go build -C test/kubernetes/etcd -o "$(ETCD_TOOLS)/etcdctl" go.etcd.io/etcd/etcdctl/v3

newest-api-server: $(NEWEST_API_SERVER)

$(NEWEST_API_SERVER):
	go build -C test/kubernetes/quota -mod=mod -o "$(CURDIR)/$@" -ldflags "-X k8s.io/component-base/version.gitVersion=v$(NEWEST_KUBERNETES)" \
		k8s.io/kubernetes/cmd/kube-apiserver

test-kubernetes: test-kubernetes-oldest test-kubernetes-newest

test-kubernetes-oldest: kubernetes-tools .tools/plimsoll-0.2.0 .tools/plimsoll-0.3.0
	$(KUBERNETES_TEST) -timeout 45m -parallel $(KUBERNETES_PARALLELISM) $(TEST_FLAGS) ./test/kubernetes

# The tests that need no other program than the API server.
test-kubernetes-newest: .tools/etcd/etcd $(NEWEST_API_SERVER)
	PATH="$(ETCD_TOOLS):$(CURDIR)/$(dir $(NEWEST_API_SERVER)):$$PATH" go test -tags kubernetes -count 1 -timeout 45m \
		-parallel $(KUBERNETES_PARALLELISM) -run 'TestCases|TestDefinition|TestContinuity|TestStandby|TestOutageOfCell' $(TEST_FLAGS) ./test/kubernetes

# -mod=mod, because that module must follow every change of the main module's requirements.
test-quota:
	go test -C test/kubernetes/quota -mod=mod -count 1 -rapid.checks 20000 $(TEST_FLAGS) .

# The oracles' modules do not require the main one, so its changes do not affect them.
POLICY_ORACLES := $(CURDIR)/.tools/policy-oracles
POLICY_TEST := go test -count 1 -v ./test/kubernetes/policies -oracles "$(POLICY_ORACLES)"

policy-oracles:
	go build -C test/kubernetes/policies/cilium -o "$(POLICY_ORACLES)/cilium" .
	go build -C test/kubernetes/policies/analyzer -o "$(POLICY_ORACLES)/analyzer" .

test-policies: policy-oracles
	$(POLICY_TEST) -sets 2000 $(TEST_FLAGS)

test-policies-long: policy-oracles
	$(POLICY_TEST) -timeout 3h -sets 100000 $(TEST_FLAGS)

bench-policies: policy-oracles
	$(POLICY_TEST) -run '^$$' -bench . -benchtime 5x $(TEST_FLAGS)

bench-kubernetes: kubernetes-tools
	$(KUBERNETES_TEST) -timeout 60m -run '^$$' -bench . -benchtime 1x $(TEST_FLAGS) ./test/kubernetes
