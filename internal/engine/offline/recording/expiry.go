package recording

import (
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

// inputTime is the clock of the clusters. It precedes every expiry, so that the bounds of the steps decide nothing.
var inputTime = time.Unix(0, 0).UTC()

// expiryClock evaluates each action of one cluster at its commit time, or else at the time of the preceding action.
type expiryClock struct {
	exceptions []config.Exception
	now        time.Time
	copies     *copyTimes
}

// advance reports whether the time of next changes which exceptions apply.
func (c *expiryClock) advance(next *action.Action) (hasChanged bool) {
	commitTime, hasTime := c.copies.findTime(next)
	if !hasTime {
		return false
	}
	previous := c.now
	c.now = commitTime
	return slices.ContainsFunc(c.exceptions, func(exception config.Exception) bool {
		return previous.Before(exception.Expires) != c.now.Before(exception.Expires)
	})
}

// applyWork implements cluster.Options.ApplyWork.
func (c *expiryClock) applyWork(work *cluster.Work, target *ledger.Ledger) (ledger.Output, error) {
	remaining := *work
	var output ledger.Output
	if work.Assembled != nil {
		first, err := work.Assembled.ReadPart(0)
		if err != nil {
			return output, err
		}
		c.advance(first)
	}
	for index, next := range work.Actions {
		if previous, start := c.now, len(work.Actions)-len(remaining.Actions); c.advance(next) && start < index {
			appendOutput(&output, target.Apply(work.Actions[start:index], previous))
			remaining.Actions = work.Actions[index:]
		}
	}
	remaining.Now = c.now
	last, err := remaining.ApplyTo(target)
	appendOutput(&output, last)
	return output, err
}

func appendOutput(output *ledger.Output, next ledger.Output) {
	output.Alerts = append(output.Alerts, next.Alerts...)
	output.Activations = append(output.Activations, next.Activations...)
	output.Cleared = append(output.Cleared, next.Cleared...)
	output.Unchecked = append(output.Unchecked, next.Unchecked...)
}
