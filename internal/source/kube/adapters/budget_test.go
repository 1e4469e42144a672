package adapters_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

func selectRelease030(options *adapters.Options) { options.FeatureVersion = feature.Release030 }

// TestLargeObjects has fewer variants than TestScripts, because each evaluates the large objects again.
func TestLargeObjects(t *testing.T) {
	for _, s := range readScripts(t, "testdata/large-objects.txt") {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			s.runSteps(t, "uninterrupted", func(*kubetest.Cluster, int) {})
			s.runSteps(t, "with restarts and snapshots", func(c *kubetest.Cluster, _ int) {
				c.Mapper = loadMapper(t, c.Store, c.Mapper.GetHistory())
				require.Empty(t, c.ApplySnapshot().Rules)
			})
			// An earlier feature version has other verdicts, but must get past each commit too.
			c := kubetest.NewCluster(t, selectRelease030)
			for _, step := range s.steps {
				if step.object != nil {
					step.applyChange(t, c)
				}
			}
			require.NotContains(t, c.FormatCoverage(), "which is a bug")
		})
	}
}

func TestSelectorWithManyNegationsIsNotEvaluated(t *testing.T) {
	var terms []string
	for index := range 12 {
		terms = append(terms, fmt.Sprintf("has(a%d) && has(b%[1]d)", index))
	}
	selector := strings.Repeat("!", 2000) + "(" + strings.Join(terms, " || ") + ")"
	for _, c := range []*kubetest.Cluster{kubetest.NewCluster(t), kubetest.NewCluster(t, selectRelease030)} {
		c.RequirePut(kubetest.NewNamespace("acme", "acme"))
		c.RequirePut(kubetest.ParseObject(t, `{apiVersion: crd.projectcalico.org/v1, kind: NetworkPolicy, metadata: {namespace: acme, name: web}, spec: {selector: "`+selector+`"}}`))
		require.Contains(t, c.FormatCoverage(), "some objects of acme are not checked, because they exceed")
	}
}

// newWideService returns a Service that needs the highest cost tier.
func newWideService(namespace string, index int) *corev1.Service {
	service := &corev1.Service{}
	service.Namespace, service.Name = namespace, fmt.Sprint("wide-", index)
	for number := range 70 {
		service.Spec.ExternalIPs = append(service.Spec.ExternalIPs, fmt.Sprintf("198.18.%d.%d", index, number))
		service.Spec.Ports = append(service.Spec.Ports, corev1.ServicePort{Port: int32(1 + number)})
	}
	return service
}

func TestLargeObjectsOfOneTenantShareItsSlots(t *testing.T) {
	c := kubetest.NewCluster(t)
	for namespace, tenant := range map[string]string{"dev": "acme", "prod": "acme", "other": "globex"} {
		c.RequirePut(kubetest.NewNamespace(namespace, tenant))
	}
	for index := range 8 {
		c.RequirePut(newWideService("dev", index))
	}
	c.RequirePut(newWideService("other", 20))
	require.NotContains(t, c.FormatCoverage(), "some objects")

	c.RequirePut(newWideService("prod", 9))
	require.Contains(t, c.FormatCoverage(), "may cost: services prod/wide-9\n")
	require.Equal(t, c.Mapper.ListCoverageGaps(), loadMapper(t, c.Store, c.Mapper.GetHistory()).ListCoverageGaps())

	c.ApplyEvent(c.Store.CommitChange(watch.Deleted, newWideService("dev", 0)))
	require.NotContains(t, c.FormatCoverage(), "some objects")
}
