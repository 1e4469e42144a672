package mapping_test

import (
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/kube/commit"
	"github.com/to-harbor/plimsoll/internal/ledger"
)

// checkedCluster passes the actions of a fixture to a ledger.
type checkedCluster struct {
	*fixture
	ledger   *ledger.Ledger
	revision int64
}

func newCheckedCluster(t require.TestingT) *checkedCluster {
	return &checkedCluster{fixture: newFixture(t), ledger: ledger.New("test", ledger.Options{})}
}

func (c *checkedCluster) requirePut(object commit.Object, expectedRules ...api.Rule) {
	c.requireEvent(c.store.CommitChange(watch.Modified, object), expectedRules)
}

func (c *checkedCluster) requireDelete(object commit.Object, expectedRules ...api.Rule) {
	c.requireEvent(c.store.CommitChange(watch.Deleted, object), expectedRules)
}

func (c *checkedCluster) requireEvent(event commit.Event, expectedRules []api.Rule) {
	c.revision = event.Revision
	c.requireRules(c.mapEvent(event), expectedRules)
}

func (c *checkedCluster) requireSnapshot(expectedRules ...api.Rule) {
	snapshot := &action.Snapshot{Parts: 1, Objects: c.mapper.ListObjects(), Coverage: c.mapper.ListCoverageGaps()}
	c.requireRules(action.Action{Cluster: "test", Version: c.revision + 1, Body: snapshot}, expectedRules)
}

func (c *checkedCluster) requireRules(mapped action.Action, expectedRules []api.Rule) {
	var alert api.Alert
	if mapped.Body != nil {
		if alerts := c.ledger.Apply([]*action.Action{&mapped}, time.Time{}); len(alerts) > 0 {
			alert = alerts[0]
		}
	}
	require.Equal(c.t, expectedRules, alert.Rules, alert.Summary)
}
