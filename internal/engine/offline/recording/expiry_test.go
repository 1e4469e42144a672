package recording_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/cluster/clustertest"
	"github.com/to-harbor/plimsoll/internal/engine/offline/recording"
)

var expiry = time.Date(2020, 1, 1, 12, 0, 0, 0, time.UTC)

// listViolations adds lines one at a time, and returns the versions of the alerts. Only with hasDuplicates
// does it retry after ErrOutOfOrder.
func listViolations(t *testing.T, lines []string, hasDuplicates bool, options recording.Options) []int64 {
	var versions []int64
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options.Storage = kv.Options{FS: vfs.NewMem(), Directory: "blocks"}
	options.Config = &config.Evaluation{Exceptions: []config.Exception{{Rule: api.RuleNodeOvercommit, Expires: expiry}}}
	evaluation, err := recording.New(ctx, options, func(result *cluster.Result) error {
		for _, epoch := range result.Outcome.Epochs {
			for _, alert := range epoch.Alerts {
				versions = append(versions, alert.Version)
			}
		}
		return nil
	})
	require.NoError(t, err)
	defer evaluation.Close()
	for _, line := range lines {
		actions, err := action.ParseJSONLines([]byte(line))
		require.NoError(t, err)
		err = evaluation.Add(clustertest.GroupActions(actions))
		if hasDuplicates && errors.Is(err, recording.ErrOutOfOrder) && !options.Unordered {
			cancel()
			options.Unordered = true
			return listViolations(t, lines, hasDuplicates, options)
		}
		require.NoError(t, err)
	}
	require.NoError(t, evaluation.Finish())
	return versions
}

func TestExceptionsExpireByTheTimeOfEachAction(t *testing.T) {
	const before, after = `"time":"2020-01-01T11:59:59Z",`, `"time":"2020-01-01T12:00:00Z",`
	formatBind := func(pod, node string) string {
		return fmt.Sprintf(`"bind":{"pod":%q,"namespace":"n","node":%q,"requests":{"cpu":1}}`, pod, node)
	}
	formatPart := func(index int, objects ...string) string {
		return fmt.Sprintf(`"snapshot":{"part":%d,"parts":2,"objects":[{%s}]}`, index, strings.Join(objects, "},{"))
	}
	var lines []string
	for _, listed := range []struct {
		version int
		fields  string
	}{
		{1, before + formatPart(0, `"put_node":{"name":"a"}`, `"put_node":{"name":"b"}`)},
		{1, formatPart(1, formatBind("p1", "a"))},
		{2, before + formatBind("p2", "a")},
		{3, formatBind("p3", "a")},
		{4, after + formatBind("p4", "b")},
		{5, formatBind("p5", "b")},
		{6, before + formatBind("p6", "b")},
	} {
		lines = append(lines, fmt.Sprintf(`{"cluster":"c","version":%d,%s}`, listed.version, listed.fields))
	}
	for _, now := range []time.Time{expiry.AddDate(-1, 0, 0), expiry.AddDate(1, 0, 0)} {
		for _, inputActionCount := range []int{1, 100} {
			require.Equal(t, []int64{4, 5}, listViolations(t, lines, false, recording.Options{Now: now, InputActionCount: inputActionCount}))
		}
	}
}

func TestLatestCopyDecidesWhetherAnExceptionApplies(t *testing.T) {
	const node, bind = `"put_node":{"name":"a"}`, `"bind":{"pod":"p","namespace":"n","node":"a","requests":{"cpu":1}}`
	const first = `{"cluster":"c","version":1,` + node + `}`
	for _, body := range []string{bind, `"snapshot":{"parts":1,"objects":[{` + node + `},{` + bind + `}]}`} {
		formatCopy := func(timeField string) string { return `{"cluster":"c","version":2,` + timeField + body + `}` }
		before, after := formatCopy(`"time":"2020-01-01T11:59:59Z",`), formatCopy(`"time":"2020-01-01T12:00:00Z",`)
		for _, lines := range [][]string{{first, before, after}, {first, after, before}, {first, formatCopy(""), after}} {
			require.Equal(t, []int64{2}, listViolations(t, lines, true, recording.Options{}))
			require.Equal(t, []int64{2}, listViolations(t, lines, true, recording.Options{InputActionCount: 1}))
		}
		require.Empty(t, listViolations(t, []string{first, formatCopy(""), before}, true, recording.Options{Now: expiry}))
	}
}
