package pipeline

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// recordingObserver has no lock, so the race detector reports concurrent calls.
type recordingObserver struct {
	Observer
	calls []string
}

func (o *recordingObserver) ApplyResult(result *cluster.Result, _ time.Time) {
	o.calls = append(o.calls, fmt.Sprint("alert ", result.Outcome.Epochs[0].Alerts[0].Seq))
}

func (o *recordingObserver) ApplyConfig(*config.Config, time.Time) {
	o.calls = append(o.calls, "config")
}

func (o *recordingObserver) ApplyCommand([]byte, time.Time) error {
	o.calls = append(o.calls, "command")
	return nil
}

func TestPipelinedObserversGetEveryCallInLogOrder(t *testing.T) {
	store, err := verdict.Open("", verdict.Options{})
	require.NoError(t, err)
	observer := new(recordingObserver)
	var entries []control.Effects
	var expected []string
	for version := int64(1); version <= 300; version++ {
		alert := api.Alert{ID: action.FormatID("a", version), Cluster: "a", Version: version, Rules: []api.Rule{"r"}}
		epoch := cluster.EpochOutcome{Cluster: "a", Evaluated: []int64{version}, Documents: cluster.Documents{Alerts: []api.Alert{alert}}}
		result := control.NewResult(&cluster.Result{Name: "a", Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{epoch}}}, 0)
		entries, expected = append(entries, control.Effects{Results: []control.Result{result}}), append(expected, fmt.Sprint("alert ", version))
		switch version % 70 {
		case 20:
			entries, expected = append(entries, control.Effects{Config: &config.Config{}}), append(expected, "config")
		case 40:
			entries, expected = append(entries, control.Effects{Command: &control.Command{Machine: "m"}}), append(expected, "command")
		}
	}
	var published publication
	require.NoError(t, newPublisher(store, map[string]StateMachine{"m": observer}).applyAll(entries, minParallelPublishBytes, &published))
	require.Equal(t, expected, observer.calls)
	require.Len(t, published.results, 300)
}
