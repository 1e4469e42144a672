package recording

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// copyTimes finds the actions whose copies differ in which exceptions have expired at their time. It is safe for concurrent use.
//
// The period of a copy is 0 if it has no time, and otherwise 1 plus the number of expiries up to that time.
type copyTimes struct {
	// expiries is sorted, and not empty.
	expiries []time.Time

	mutex sync.RWMutex
	// periods has, by epoch and period, a bitmap of the versions, keyed by version/64.
	periods map[string][]map[int64]uint64
	// latestPeriods has the highest period of each action that has several.
	latestPeriods map[actionID]int
}

type actionID struct {
	epoch   string
	version int64
}

func newCopyTimes(exceptions []config.Exception) *copyTimes {
	c := &copyTimes{periods: map[string][]map[int64]uint64{}, latestPeriods: map[actionID]int{}}
	for _, exception := range exceptions {
		c.expiries = append(c.expiries, exception.Expires)
	}
	slices.SortFunc(c.expiries, time.Time.Compare)
	c.expiries = slices.CompactFunc(c.expiries, time.Time.Equal)
	return c
}

func (c *copyTimes) findPeriod(added *action.Action) int {
	if added.Time == 0 {
		return 0
	}
	count, _ := slices.BinarySearchFunc(c.expiries, time.Unix(0, added.Time).Add(time.Nanosecond), time.Time.Compare)
	return 1 + count
}

// addGroup reports whether any action so far has copies in several periods.
func (c *copyTimes) addGroup(group cluster.Group) (hasDifference bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	periods := c.periods[group.Cluster]
	if periods == nil {
		periods = make([]map[int64]uint64, len(c.expiries)+2)
		c.periods[strings.Clone(group.Cluster)] = periods
	}
	for index := range group.CountActions() {
		added := group.GetAction(index)
		if part, _ := added.GetPart(); part > 0 || added.IsHeartbeat() {
			continue
		}
		period, key, bit := c.findPeriod(added), added.Version/64, uint64(1)<<(added.Version%64)
		for other, versions := range periods {
			if other != period && versions[key]&bit != 0 {
				c.latestPeriods[actionID{strings.Clone(group.Cluster), added.Version}] = max(period, other)
			}
		}
		if periods[period] == nil {
			periods[period] = map[int64]uint64{}
		}
		periods[period][key] |= bit
	}
	return len(c.latestPeriods) > 0
}

// findTime returns a time in the period of the latest copy of first, or false if no copy has a time.
func (c *copyTimes) findTime(first *action.Action) (time.Time, bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	switch period := c.latestPeriods[actionID{first.Cluster, first.Version}]; period {
	case 0:
		return time.Unix(0, first.Time).UTC(), first.Time != 0
	case 1:
		return c.expiries[0].Add(-time.Nanosecond), true
	default:
		return c.expiries[period-2], true
	}
}
