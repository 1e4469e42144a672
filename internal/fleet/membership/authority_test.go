package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFormerTokenSupersedesTheSingleCell(t *testing.T) {
	now := time.UnixMilli(1000)
	single := Authority{Key: "single"}.ApplyChange(Change{Key: "single", Grant: Grant{Instance: Instance{ID: 1}, Term: FirstTerm}})
	for _, fleetKey := range []string{single.Key, "other"} {
		change := Change{Key: fleetKey, ReplacedKey: single.Key, FormerToken: single.IssueFormerToken(now)}
		granting, _ := single.ApplyChange(change).BuildGrant(Grant{Cell: "c1", Instance: Instance{ID: 2}}, now)
		change.Grant, change.ReplacedTerm = granting.Grant, granting.ReplacedTerm
		joined := single.ApplyChange(change)
		require.Equal(t, joined, joined.ApplyChange(change))
		require.False(t, joined.IsSuperseded())
		require.Empty(t, joined.IssueFormerToken(now))

		former, _ := ParseToken(joined.FormerToken)
		require.True(t, single.IsNewTerm(former), fleetKey)
		require.True(t, single.ApplyChange(Change{Key: single.Key, Terms: map[string]uint64{former.Cell: former.Term}}).IsSuperseded())

		leaving, _ := joined.BuildGrant(Grant{Instance: Instance{ID: 3, DataLossID: 3}}, now.Add(-time.Second))
		require.False(t, joined.ApplyChange(leaving).IsNewTerm(former), "a later single cell with a slow clock")
	}
}
