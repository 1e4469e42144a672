package incidents_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

func TestOpenBugExceptedReleasePagesAtTheUpgrade(t *testing.T) {
	evaluation := config.Evaluation{Exceptions: []config.Exception{{Rule: api.RuleReleaseInUse, Expires: now.Add(time.Hour)}}}
	tracker, _, _ := convertLines(t, evaluation, `
{"cluster":"eu-1","version":1,"put_pool":{"name":"gpu","devices":[{"name":"d"}]}}
{"cluster":"eu-1","version":2,"allocate":{"claim":"c","namespace":"n","devices":[{"pool":"gpu","device":"d"}]}}
{"cluster":"eu-1","version":3,"bind":{"pod":"p","namespace":"n","node":"k","claims":["c"]}}
{"cluster":"eu-1","version":4,"release":{"claim":"c"}}`)
	require.NotEmpty(t, listSummaryNodes(tracker), "the bug is fixed: make this an ordinary test, and remove its known issue")
	t.Skip("expected failure: the excepted release pages as existing-conditions")
}
