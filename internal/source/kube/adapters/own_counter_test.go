package adapters_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/kube/mapping"
	"github.com/to-harbor/plimsoll/internal/source/stream"
	"github.com/to-harbor/plimsoll/test/harness"
)

func readAllocatorOptions(t *testing.T) adapters.Options {
	settings, err := config.Read(strings.NewReader(harness.ListManualExamples(t, "guides/own-counters.md", "An in-house allocator")[0]))
	require.NoError(t, err)
	options := adapters.NewDefaultOptions()
	options.OwnCounters = settings.ListOwnCounters("eu-1")
	return options
}

func TestOwnCounterChargesEachItemOfACustomResource(t *testing.T) {
	cluster := kubetest.NewClusterOf(t, mapping.New(readAllocatorOptions(t), commit.Scope{}, stream.History{}))
	var revision int64 = 10
	commitObject := func(eventType watch.EventType, kind, name, fields string) []api.Rule {
		revision++
		object := kubetest.ParseObject(t, fmt.Sprintf("{apiVersion: example.com/v1, kind: %s, metadata: {name: %s, uid: %[2]s}, %s}", kind, name, fields))
		return cluster.ApplyEvent(commit.Event{Kind: commit.NewCustomKind("example.com", strings.ToLower(kind)+"s"), Type: eventType, Revision: revision, Object: object}).Rules
	}
	assign := func(name, memory string) []api.Rule {
		return commitObject(watch.Modified, "Assignment", name, "status: {shares: [{board: rack1, card: a, memory: "+memory+"}]}")
	}
	require.Empty(t, commitObject(watch.Modified, "Board", "rack1", "spec: {cards: [{name: a, memory: 80Gi}, {name: b, memory: 40Gi}]}"))
	require.Empty(t, commitObject(watch.Modified, "Assignment", "pending", "spec: {}"))
	require.Empty(t, assign("first", "60Gi"))
	require.Empty(t, assign("second", "21474836480"))
	require.Equal(t, []api.Rule{api.RuleCounterOvercommit}, assign("third", "0.5"))
	require.Contains(t, cluster.Ledger.Findings()[0].Summary, "of 80Gi")
	require.Empty(t, commitObject(watch.Deleted, "Assignment", "third", "spec: {}"))
	require.Empty(t, cluster.Ledger.Findings())

	for _, memory := range []string{"much", "-1", "'1e1000000000'", "[]"} {
		require.Empty(t, assign("invalid", memory))
		require.Contains(t, cluster.FormatCoverage(), "the own counter card-memory cannot be evaluated for some assignments.example.com: invalid (the amount")
	}
}

func TestOwnCounterOmitsALimitThatOverflowsInThousandths(t *testing.T) {
	cluster := kubetest.NewClusterOf(t, mapping.New(readAllocatorOptions(t), commit.Scope{}, stream.History{}))
	var revision int64 = 10
	putObject := func(kind, name, fields string) []api.Rule {
		revision++
		object := kubetest.ParseObject(t, fmt.Sprintf("{apiVersion: example.com/v1, kind: %s, metadata: {name: %s, uid: %[2]s}, %s}", kind, name, fields))
		return cluster.ApplyEvent(commit.Event{Kind: commit.NewCustomKind("example.com", strings.ToLower(kind)+"s"), Type: watch.Modified, Revision: revision, Object: object}).Rules
	}
	assignMemory := func(name, card, memory string) []api.Rule {
		return putObject("Assignment", name, "status: {shares: [{board: rack1, card: "+card+", memory: "+memory+"}]}")
	}
	require.Empty(t, putObject("Board", "rack1", "spec: {cards: [{name: a, memory: 10Pi}, {name: b, memory: 8Pi}]}"))
	require.Empty(t, assignMemory("first", "a", "6Pi"))
	require.Empty(t, assignMemory("second", "a", "3Pi"))
	require.Contains(t, cluster.FormatCoverage(), "the own counter card-memory does not check limits above 9.2P")
	require.Empty(t, assignMemory("third", "b", "6Pi"))

	require.Empty(t, putObject("Board", "rack1", "spec: {cards: [{name: a, memory: 10Pi}, {name: b, memory: 10Pi}]}"))
	require.Equal(t, []api.Rule{api.RuleCapacityInflated}, assignMemory("fourth", "b", "3Pi"), "a raise under a holder must not remove the former limit")

	putObject("Board", "rack1", "spec: {cards: [{name: a, memory: 8Pi}, {name: b, memory: 8Pi}]}")
	require.NotContains(t, cluster.FormatCoverage(), "9.2P")
	require.Equal(t, []api.Rule{api.RuleCounterOvercommit}, assignMemory("fifth", "a", "1"))
}

func TestOwnCounterStatesAMissingPermission(t *testing.T) {
	scope := commit.Scope{Unreadable: map[string]string{"boards.example.com": "forbidden"}}
	cluster := kubetest.NewClusterOf(t, mapping.New(readAllocatorOptions(t), scope, stream.History{}))
	cluster.RequirePut(kubetest.ParseObject(t, `{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: boards.example.com},
		spec: {versions: [{name: v1, served: true}]}, status: {conditions: [{type: Established, status: "True"}]}}`))
	require.Contains(t, cluster.FormatCoverage(), "the credentials do not permit listing and watching boards.example.com, which limits the checks of: the own counter card-memory")
	require.Contains(t, cluster.FormatCoverage(), "reads assignments.example.com, which the cluster does not define")
	require.NotContains(t, cluster.FormatCoverage(), "reads boards.example.com")
}
