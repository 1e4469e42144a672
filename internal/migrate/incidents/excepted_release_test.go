package incidents_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

func TestPageForAClaimWhoseReleaseIsExceptedStatesBothHistories(t *testing.T) {
	const explanation = "either the claim was never allocated, or the claim was released before the upgrade"
	const unallocated = `{"cluster":"eu-1","version":1,"snapshot":{"objects":[{"bind":{"pod":"p","namespace":"n","node":"k","claims":["c"]}}]}}`
	const released = `
{"cluster":"eu-1","version":1,"put_pool":{"name":"gpu","devices":[{"name":"d"}]}}
{"cluster":"eu-1","version":2,"allocate":{"claim":"c","namespace":"n","devices":[{"pool":"gpu","device":"d"}]}}
{"cluster":"eu-1","version":3,"bind":{"pod":"p","namespace":"n","node":"k","claims":["c"]}}
{"cluster":"eu-1","version":4,"release":{"claim":"c"}}`
	for _, test := range []struct {
		history, exceptedNamespace string
		isUncertain                bool
	}{{released, "n", true}, {unallocated, "n", true}, {unallocated, "other", false}} {
		exception := config.Exception{Rule: api.RuleReleaseInUse, Subject: api.Subject{Namespace: test.exceptedNamespace}, Expires: now.Add(time.Hour)}
		tracker, _, _ := convertLines(t, config.Evaluation{Exceptions: []config.Exception{exception}}, test.history)
		open := tracker.List(api.IncidentFilter{Rule: api.IncidentExistingConditions}, false)
		require.Len(t, open, 1)
		require.Equal(t, test.isUncertain, strings.Contains(open[0].Description, explanation), open[0].Description)
	}
}
