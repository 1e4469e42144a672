package policies_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// BenchmarkPolicyChange adds one NetworkPolicy, which admits another tenant, to 5,000 namespaces with one pod and four policies each.
// Each implementation starts from its JSON, and ends when it knows who can connect to that namespace. It reports the median.
func BenchmarkPolicyChange(b *testing.B) {
	newPolicy := func(namespace, name, sender string, portNumber int) object {
		rule := object{
			"from":  []object{{"namespaceSelector": object{"matchLabels": object{corev1.LabelMetadataName: sender}}}},
			"ports": []object{{"protocol": "TCP", "port": portNumber}},
		}
		return object{
			"apiVersion": "networking.k8s.io/v1", "kind": "NetworkPolicy", "metadata": object{"namespace": namespace, "name": name},
			"spec": object{"podSelector": object{}, "policyTypes": []string{"Ingress"}, "ingress": []object{rule}},
		}
	}
	u := &universe{byNamespace: map[string][]endpoint{}}
	var policies []object
	for tenant := range 5000 {
		name := fmt.Sprint("t", tenant)
		u.addPod(newNamespace(name, name, ""), "web", "default")
		for index := range 4 {
			policies = append(policies, newPolicy(name, fmt.Sprint("p", index), name, 80+index))
		}
	}
	// reportMedian passes another receiver to each call of timeChange.
	reportMedian := func(b *testing.B, timeChange func(change object, receiver int) time.Duration) {
		var durations []time.Duration
		for receiver := 1; b.Loop(); receiver++ {
			durations = append(durations, timeChange(newPolicy(fmt.Sprint("t", receiver), "added", "t0", 80), receiver))
		}
		slices.Sort(durations)
		b.ReportMetric(float64(durations[len(durations)/2]), "ns/op")
	}
	b.Run("plimsoll", func(b *testing.B) {
		mapper := kubetest.NewMapper()
		for _, member := range u.endpoints {
			mapper.LoadObject(commit.Namespaces, member.namespace)
			mapper.LoadObject(commit.Pods, member.pod)
		}
		for _, manifest := range policies {
			mapper.LoadObject(commit.NetworkPolicies, kubetest.ParseObject(b, string(encodeJSON(manifest))))
		}
		c := kubetest.NewClusterOf(b, mapper)
		defer c.Ledger.Close()
		reportMedian(b, func(change object, _ int) time.Duration {
			start := time.Now()
			alert := c.ApplyEvent(c.Store.CommitChange(watch.Modified, kubetest.ParseObject(b, string(encodeJSON(change)))))
			duration := time.Since(start)
			require.Equal(b, []api.Rule{api.RuleNetworkExposed}, alert.Rules)
			return duration
		})
	})
	for _, name := range []string{"cilium", "analyzer"} {
		b.Run(name, func(b *testing.B) {
			pool := newProgramPool(b, name)
			reportMedian(b, func(change object, receiver int) time.Duration {
				r := newRequest(u, policies)
				r.Change, r.Pairs, r.Ports = change, [][2]int{{receiver, 0}}, []port{{"TCP", 80}}
				answer := pool.sendRequest(r)
				require.Equal(b, "11", answer.Allowed)
				return answer.ChangeDuration
			})
		})
	}
}
