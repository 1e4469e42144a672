package mapping_test

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes/scheme"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/kube/commit"
	"github.com/to-harbor/plimsoll/internal/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/ledger"
)

func TestRecordedEventsGiveExpectedViolations(t *testing.T) {
	directory := os.Getenv("PLIMSOLL_TRACE_DIRECTORY")
	if directory == "" {
		t.Skip("PLIMSOLL_TRACE_DIRECTORY is not set")
	}
	file, err := os.Open(filepath.Join(directory, "kube-scheduler.events.jsonl.gz"))
	require.NoError(t, err)
	defer file.Close()
	events, err := gzip.NewReader(file)
	require.NoError(t, err)

	f := newFixture(t)
	var actions []*action.Action
	kindCounts := map[action.Kind]int{}
	for decoder := json.NewDecoder(events); decoder.More(); {
		if mapped := f.mapEvent(decodeEvent(t, decoder)); mapped.Body != nil {
			mapped.Cluster = "kube-1"
			kindCounts[mapped.Body.Kind()]++
			actions = append(actions, &mapped)
		}
	}
	var verdicts strings.Builder
	for _, alert := range ledger.New("kube-1", ledger.Options{}).Apply(actions, time.Time{}) {
		require.NoError(t, json.NewEncoder(&verdicts).Encode(api.Verdict{ID: alert.ID, Verdict: api.OutcomeViolation, Rules: alert.Rules}))
	}
	expected, err := os.ReadFile(filepath.Join(directory, "kube-scheduler.expected.jsonl"))
	require.NoError(t, err)
	t.Logf("%d actions: %v", len(actions), kindCounts)
	require.Equal(t, string(expected), verdicts.String())
}

func decodeEvent(t *testing.T, decoder *json.Decoder) commit.Event {
	var recorded metav1.WatchEvent
	require.NoError(t, decoder.Decode(&recorded))
	decoded, _, err := scheme.Codecs.UniversalDeserializer().Decode(recorded.Object.Raw, nil, nil)
	require.NoError(t, err)
	object := decoded.(commit.Object)
	revision, err := commit.ParseRevision(object.GetResourceVersion())
	require.NoError(t, err)
	return commit.Event{Kind: kubetest.FindKind(object), Type: watch.EventType(recorded.Type), Revision: revision, Object: object}
}
