package mapping_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"iter"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes/scheme"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/traces"
)

// readRecording returns the events of a file of package traces.
func readRecording(t *testing.T, name string) iter.Seq[commit.Event] {
	return func(yield func(commit.Event) bool) {
		file, err := os.Open(traces.GetPath(name))
		require.NoError(t, err)
		defer file.Close()
		lines, err := gzip.NewReader(file)
		require.NoError(t, err)
		for decoder := json.NewDecoder(lines); decoder.More(); {
			if !yield(decodeEvent(t, decoder)) {
				return
			}
		}
	}
}

func decodeEvent(t *testing.T, decoder *json.Decoder) commit.Event {
	var recorded struct {
		metav1.WatchEvent
		UnixSeconds float64 `json:"time"`
	}
	require.NoError(t, decoder.Decode(&recorded))
	decoded, _, err := scheme.Codecs.UniversalDeserializer().Decode(recorded.Object.Raw, nil, nil)
	require.NoError(t, err)
	object := decoded.(commit.Object)
	revision, err := commit.ParseRevision(object.GetResourceVersion())
	require.NoError(t, err)
	return commit.Event{
		Kind: kubetest.FindKind(object), Type: watch.EventType(recorded.Type), Revision: revision, Object: object,
		ReceivedAt: time.UnixMilli(int64(recorded.UnixSeconds * 1000)),
	}
}

func TestRecordedEventsGiveExpectedViolations(t *testing.T) {
	cluster := kubetest.NewCluster(t)
	actual := map[int64][]api.Rule{}
	for event := range readRecording(t, "kube-scheduler.events.jsonl.gz") {
		if alert := cluster.ApplyEvent(event); len(alert.Rules) > 0 {
			actual[alert.Version] = alert.Rules
		}
	}
	content, err := os.ReadFile(traces.GetPath("kube-scheduler.expected.jsonl"))
	require.NoError(t, err)
	expected := map[int64][]api.Rule{}
	for line := range bytes.Lines(content) {
		var verdict api.Verdict
		require.NoError(t, json.Unmarshal(line, &verdict))
		_, version, err := action.ParseID(verdict.ID)
		require.NoError(t, err)
		expected[version] = verdict.Rules
	}
	// The recorded actions have a namespace evaluated as a whole, and the agent has each pod evaluated. When a default-deny policy is
	// deleted at 40208, other policies select every pod. A pod that none selects starts at 40892, and one at 29868.
	delete(expected, 40208)
	expected[29868], expected[40892] = []api.Rule{api.RuleNetworkUnprotected}, []api.Rule{api.RuleNetworkUnprotected}
	require.Equal(t, expected, actual)
}
