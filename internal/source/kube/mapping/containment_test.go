package mapping

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

func TestFaultyAdapterAffectsOnlyItsObject(t *testing.T) {
	index := adapters.NewIndex[struct{}]("cycle")
	for reason, fault := range map[string]func(*adapters.Context){
		"an adapter failed on them": func(*adapters.Context) { panic("fault") },
		"does not converge": func(c *adapters.Context) {
			if !index.Has(c, c.Subject) {
				index.Publish(c, c.Subject, struct{}{})
			}
		},
	} {
		mapper := New(adapters.NewDefaultOptions(), commit.Scope{}, stream.History{})
		pods := mapper.kindGroups[commit.Pods.String()]
		pods.handlers = append(pods.handlers, adapters.OnObject(commit.Pods, func(c *adapters.Context, pod *corev1.Pod) {
			if pod.Labels["fault"] != "" {
				fault(c)
			}
		}))
		mapper.LoadObject(commit.Namespaces, &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: "prod", Labels: map[string]string{adapters.TenantLabel: "acme"}}})
		mapper.FinishLoading()
		pod := &corev1.Pod{
			ObjectMeta: metav1.ObjectMeta{Namespace: "prod", Name: "web", UID: "1"},
			Spec:       corev1.PodSpec{NodeName: "a"}, Status: corev1.PodStatus{Phase: corev1.PodRunning},
		}
		mapPod := func(eventType watch.EventType) action.Body {
			parts := mapper.MapEvent(commit.Event{Kind: commit.Pods, Type: eventType, Object: pod})
			require.Len(t, parts, 1)
			return parts[0].Body
		}
		require.IsType(t, &action.Bind{}, mapPod(watch.Modified))

		pod.Labels = map[string]string{"fault": "true"}
		stated, isOnlyCoverage := mapPod(watch.Modified).(*action.PutCoverage)
		require.True(t, isOnlyCoverage, "the pod must stay bound")
		last := stated.Gaps[len(stated.Gaps)-2]
		require.Regexp(t, "^some objects of acme are not checked, because .*"+reason+".*: pods prod/web$", last.Reason)
		require.Equal(t, []string{action.FormatUnevaluatedRule("acme")}, last.Rules)

		require.Contains(t, mapPod(watch.Deleted).(*action.Transaction).Changes, action.Body(&action.Unbind{Pod: "1"}))
	}
}

func TestOmittedObjectsAreSpreadOverTheParts(t *testing.T) {
	mapper := New(adapters.NewDefaultOptions(), commit.Scope{}, stream.History{})
	bindings := mapper.kindGroups[commit.RoleBindings.String()]
	bindings.handlers = []adapters.Handler{{Kind: commit.RoleBindings, HandleObject: func(c *adapters.Context, _ commit.Object) { c.ChargeWork(1 << 30) }}}
	for index := range maxOmittedSourcesPerPart + 1 {
		mapper.LoadObject(commit.RoleBindings, &rbacv1.RoleBinding{ObjectMeta: metav1.ObjectMeta{Namespace: "prod", Name: strconv.Itoa(index)}})
	}
	mapper.FinishLoading()
	var counts [][2]int
	for part := range mapper.BuildSnapshot() {
		counts = append(counts, [2]int{part.(*action.Snapshot).Parts, len(part.(*action.Snapshot).OmittedSources)})
	}
	require.Equal(t, [][2]int{{2, maxOmittedSourcesPerPart}, {2, 1}}, counts)
}
