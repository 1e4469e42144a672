package incident_test

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
)

func applyRandomStep(c *cell, random *rand.Rand) {
	rule := []api.Rule{criticalRule, warningRule}[random.IntN(2)]
	drawEvidence := func() api.Evidence {
		return newEvidence(rule, strconv.Itoa(random.IntN(16)), strconv.Itoa(random.IntN(3)))
	}
	c.now = c.now.Add(time.Duration(random.IntN(10)) * time.Second)
	switch random.IntN(10) {
	case 0, 1, 2:
		c.raise(newAlert(strconv.Itoa(random.IntN(2)), drawEvidence(), drawEvidence()))
	case 3:
		c.activate([]ledger.Cause{ledger.CauseAdoption, ledger.CauseExceptionExpired}[random.IntN(2)], drawEvidence())
	case 4, 5, 6:
		c.clear(rule, strconv.Itoa(random.IntN(16)), strconv.Itoa(random.IntN(16)), strconv.Itoa(random.IntN(16)))
	case 7:
		c.deliver("pager")
	default:
		c.applyReview(incident.Review{Current: []string{"eu-1"}})
	}
}

// Nodes load checkpoints at different times, and encode each while they go on.
func TestStateDependsOnlyOnTheLog(t *testing.T) {
	for seed := range uint64(10) {
		steady, restarting := newCell(t), newCell(t)
		steadyRandom, restartingRandom := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 0))
		for range 40 {
			expected, encode := steady.tracker.Freeze()(), steady.tracker.Freeze()
			require.Equal(t, string(expected), string(restarting.tracker.Freeze()()), "seed %d", seed)
			require.NoError(t, restarting.tracker.Restore(expected))
			restarting.applyConfig()
			for range 15 {
				applyRandomStep(steady, steadyRandom)
				applyRandomStep(restarting, restartingRandom)
			}
			require.Equal(t, string(expected), string(encode()), "seed %d: a later change has reached a frozen state", seed)
		}
	}
}
