package incident_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReturningAlertmanagerGetsNoOpeningThatItsPeerHasPaged(t *testing.T) {
	c := newCell(t)
	c.setReceivers(newAlertmanager("am", "", "http://live", "http://down"), newAlertmanager("other", "", "http://other"))
	c.breach("delivered-while-open")
	c.deliver("am")
	c.breach("delivered-after-its-resolution")
	c.breach("open")
	c.clear(criticalRule, "delivered-while-open", "delivered-after-its-resolution")
	c.reviewAfter(time.Hour)
	c.deliver("am")
	c.breach("undelivered")
	c.clear(criticalRule, "undelivered")
	c.reviewAfter(time.Hour)

	c.setReceivers(newAlertmanager("am", "", "http://down", "http://live"), newAlertmanager("other", "", "http://other"))
	require.Equal(t, []string{"3", "1 cleared", "2 cleared", "5", "5 cleared"}, c.deliver("am"))
	require.Len(t, c.deliver("other"), 7)
}

func TestNewAlertmanagerInstanceWithdrawsNoOpening(t *testing.T) {
	c := newCell(t)
	c.setReceivers(newAlertmanager("am", "", "http://down"))
	c.breach("node1")
	c.clear(criticalRule, "node1")
	c.reviewAfter(time.Hour)
	c.setReceivers(newAlertmanager("am", "", "http://down", "http://new"))
	require.Equal(t, []string{"1", "1 cleared"}, c.deliver("am"))
}
