# Runs the real Kueue, Volcano and KAI against a control plane. Building them takes about ten minutes, once.

SCHEDULER_TOOLS := $(CURDIR)/.tools/schedulers

.PHONY: test-schedulers

.tools/schedulers/installed: test/kubernetes/build_schedulers.sh
	$< "$(SCHEDULER_TOOLS)"
	touch $@

test-schedulers: kubernetes-tools .tools/schedulers/installed
	$(KUBERNETES_TEST) -tags kubernetes,schedulers -timeout 30m -v -run TestRealScheduler $(TEST_FLAGS) ./test/kubernetes -schedulers "$(SCHEDULER_TOOLS)"
