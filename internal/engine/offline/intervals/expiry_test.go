package intervals_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

func TestHistoryWithAnExceptionThatNeverExpiresCanBeStored(t *testing.T) {
	expires := time.Date(9999, 12, 31, 23, 59, 59, 0, time.FixedZone("", -8*3600))
	log := []entry{
		newEntry(t, 1, "eu", 1, putNamespace, putNode),
		{at: getHour(2), evaluation: &config.Evaluation{Exceptions: []config.Exception{{Rule: api.RuleNodeOvercommit, Reason: "never ends", Expires: expires}}}},
		newEntry(t, 3, "eu", 3, formatBind("p")),
	}
	encoded, err := json.Marshal(summarizeLog(t, log, newPeriodQuery(getHour(1), getHour(4))).Clusters)
	require.NoError(t, err)
	require.Contains(t, string(encoded), "9999-12-31T23:59:59Z")
}
