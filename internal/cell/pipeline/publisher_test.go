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
	return control.ErrConflict
}

func (o *recordingObserver) Freeze() func() []byte {
	callCount := len(o.calls)
	return func() []byte { return fmt.Append(nil, callCount) }
}

type trailingObserver struct{ recordingObserver }

func (*trailingObserver) MayTrailStore() {}

func TestTrailingObserverGetsEveryCallInLogOrderInTheSecondStage(t *testing.T) {
	store, err := verdict.Open("", verdict.Options{})
	require.NoError(t, err)
	observer, immediate := new(trailingObserver), new(recordingObserver)
	var entries []control.Effects
	var expected []string
	for version := int64(1); version <= 50; version++ {
		alert := api.Alert{ID: action.FormatID("a", version), Cluster: "a", Version: version, Rules: []api.Rule{"r"}}
		epoch := cluster.EpochOutcome{Cluster: "a", Evaluated: []int64{version}, Documents: cluster.Documents{Alerts: []api.Alert{alert}}}
		result := control.NewResult(&cluster.Result{Name: "a", Outcome: cluster.Outcome{Epochs: []cluster.EpochOutcome{epoch}}}, 0)
		entries, expected = append(entries, control.Effects{Results: []control.Result{result}}), append(expected, fmt.Sprint("alert ", version))
		switch version {
		case 20:
			entries, expected = append(entries, control.Effects{Config: &config.Config{}}), append(expected, "config")
		case 40:
			entries, expected = append(entries, control.Effects{ID: 7, Command: &control.Command{Machine: "m"}}), append(expected, "command")
		}
	}
	var published publication
	var trailing trailingCalls
	machines := map[string]StateMachine{"m": observer, "other": immediate}
	tested := newPublisher(store, machines)
	require.NoError(t, tested.applyAll(entries, tested.newResultDecoder(entries), &published, &trailing))
	encode := freezeInStages(machines, &trailing)
	require.Len(t, immediate.calls, len(expected)-1)
	require.Empty(t, observer.calls)

	trailing.run()
	require.Equal(t, expected, observer.calls)
	require.Equal(t, []CommandOutcome{{ID: 7, Rejection: control.ErrConflict}}, published.commands)
	require.Equal(t, map[string][]byte{"m": []byte("52"), "other": []byte("51")}, encode())
}
