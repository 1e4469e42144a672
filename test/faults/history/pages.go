package history

import (
	"slices"
	"strings"
	"time"
)

const (
	quorumLostSuffix     = ":quorum_lost"
	quorumRestoredSuffix = ":quorum_restored"
	// maxPageDistance bounds the time between a page and a status reply that confirms it.
	maxPageDistance = 2 * time.Second
)

// IsPageKey reports whether a webhook-id is NODE:TIME:quorum_lost or NODE:TIME:quorum_restored.
func IsPageKey(key string) bool {
	return strings.HasSuffix(key, quorumLostSuffix) || strings.HasSuffix(key, quorumRestoredSuffix)
}

// checkPages compares each page with its node's status replies. It uses the time of receipt, because the TIME of a
// key is the cell's time, which the clock faults move.
func (c *checker) checkPages() {
	for key, receivedAt := range c.PageTimes {
		if outage, isEnd := strings.CutSuffix(key, quorumRestoredSuffix); isEnd {
			if lostAt, isReported := c.PageTimes[outage+quorumLostSuffix]; !isReported || lostAt > receivedAt {
				c.reportError(ErrFalseStatus, "the webhook received %s without an earlier quorum_lost", key)
			}
		}
		nodeName, _, _ := strings.Cut(key, ":")
		expectedQuorum := strings.HasSuffix(key, quorumRestoredSuffix)
		if !c.hasStatusNear(nodeName, receivedAt, expectedQuorum) {
			c.reportError(ErrFalseStatus, "the webhook received %s at %v, but no status of %s within %v has quorum=%t",
				key, receivedAt, nodeName, maxPageDistance, expectedQuorum)
		}
	}
}

func (c *checker) hasStatusNear(nodeName string, offset time.Duration, hasQuorum bool) bool {
	for _, node := range c.Nodes {
		if node.Name == nodeName && slices.ContainsFunc(node.Statuses, func(status Status) bool {
			return status.Quorum == hasQuorum && Interval{status.Start - maxPageDistance, status.End + maxPageDistance}.Contains(offset)
		}) {
			return true
		}
	}
	return false
}

func (c *checker) checkPagedPeriod(period Interval) {
	for key, receivedAt := range c.PageTimes {
		if outage, isStart := strings.CutSuffix(key, quorumLostSuffix); isStart && period.Contains(receivedAt) {
			if _, isEnded := c.PageTimes[outage+quorumRestoredSuffix]; isEnded {
				return
			}
		}
	}
	c.reportError(ErrFalseStatus, "the webhook received no quorum_lost in %+v that a quorum_restored ended: %v", period, c.PageTimes)
}
