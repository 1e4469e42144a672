package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

const scriptCluster = "eu-1"

// script applies actions that are written as the JSON fields after "cluster" and "version".
type script struct {
	*Ledger
	t   testing.TB
	now time.Time
	// output is that of the last action.
	output Output
}

func newScript(t testing.TB) *script { return &script{Ledger: New(scriptCluster, Options{}), t: t} }

// applyAction applies the next action and returns its alert, or the zero alert if it is safe.
func (s *script) applyAction(fields string) api.Alert {
	s.t.Helper()
	line := fmt.Appendf(nil, `{"cluster":%q,"version":%d,%s}`, s.cluster, s.Version()+1, fields)
	actions, err := action.ParseJSONLines(line)
	require.NoError(s.t, err)
	s.output = s.Apply([]*action.Action{&actions[0]}, s.now)
	// The action aliases line. Overwriting it exposes any reference that the ledger or the alert has kept.
	clear(line)
	return append(slices.Clip(s.output.Alerts), api.Alert{})[0]
}

// requireRules applies the next action and requires that it breaks exactly the expected rules.
func (s *script) requireRules(fields string, expected ...api.Rule) api.Alert {
	s.t.Helper()
	alert := s.applyAction(fields)
	require.Equal(s.t, expected, alert.Rules, fields)
	return alert
}

func (s *script) requireSafe(actions ...string) {
	s.t.Helper()
	for _, fields := range actions {
		s.requireRules(fields)
	}
}

func formatBind(pod, node string, cpu int64) string {
	return fmt.Sprintf(`"bind":{"pod":%q,"namespace":"batch","node":%q,"requests":{"cpu":%d}}`, pod, node, cpu)
}

func (s *script) listClearedKeys() (keys []api.ConditionKey) {
	for _, cleared := range s.output.Cleared {
		keys = append(keys, cleared.Key)
	}
	return keys
}
