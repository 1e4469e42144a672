package agent

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func TestDefaultThatDefinitionGainsIsApplied(t *testing.T) {
	const (
		definitionFormat = `{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: %s.scheduling.volcano.sh},
			spec: {versions: [{name: v1beta1, served: true, storage: true, schema: {openAPIV3Schema: {properties: {spec: {properties: {%s}}}}}}]},
			status: {conditions: [{type: Established, status: "True"}]}}`
		queueFormat = `{apiVersion: scheduling.volcano.sh/v1beta1, kind: Queue, metadata: {name: default}, spec: {%s}}`
	)
	for _, isStopped := range []bool{false, true} {
		runFixture(t, func(t *testing.T, f *fixture) {
			parseObject := func(format string, arguments ...any) commit.Object {
				return kubetest.ParseObject(t, fmt.Sprintf(format, arguments...))
			}
			f.commitObjects(parseObject(definitionFormat, "queues", ""), parseObject(definitionFormat, "podgroups", ""), kubetest.NewNode("node", "8"),
				parseObject(`{apiVersion: scheduling.volcano.sh/v1beta1, kind: PodGroup, metadata: {namespace: prod, name: job}}`))
			queue := f.store.CommitChange(watch.Modified, parseObject(queueFormat, "")).Object
			first := f.startAgent()
			time.Sleep(convergenceTime)
			if isStopped {
				require.NoError(t, first.stop())
				// An API server applies its present defaults to earlier revisions too.
				queue.(*unstructured.Unstructured).Object["spec"] = map[string]any{"capability": map[string]any{"cpu": int64(2)}}
			}
			f.commitObjects(parseObject(definitionFormat, "queues", "capability: {default: {}, properties: {cpu: {default: 2}}}"))
			f.startAgent()
			pod := kubetest.BindPod(kubetest.NewPod("prod", "web", "3"), "node")
			pod.Annotations = map[string]string{"scheduling.k8s.io/group-name": "job"}
			f.commitObjects(pod)
			require.Equal(t, []api.Rule{api.RuleQueueExceeded}, f.requireCurrent(testCluster, 1, 0).listBrokenRules(), "isStopped=%t", isStopped)
		})
	}
}
