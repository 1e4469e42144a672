package node

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

const (
	// growthCheckTimeout keeps a slow cluster from holding up a configuration. The pipeline bounds what the check has left out.
	growthCheckTimeout = 10 * time.Second
	// maxRuleGrowthFactor is what one own rule can add to a ledger whose names have usual lengths, relative to its size.
	maxRuleGrowthFactor = 4
)

// CheckConfigGrowth returns ErrInvalid if the conditions of the own rules that settings adds do not fit in the ledgers.
func (n *Node) CheckConfigGrowth(ctx context.Context, settings *config.Config) error {
	if len(settings.OwnRules) == 0 {
		return nil
	}
	return waitForCallback(ctx, func(done func(error)) { n.checkConfigGrowthAsync(settings, done) })
}

func (n *Node) checkConfigGrowthAsync(settings *config.Config, done func(error)) {
	n.Loop.Dispatch(func() {
		if n.pipeline == nil {
			done(nil)
			return
		}
		check := &growthCheck{pipeline: n.pipeline, settings: settings, limitBytes: n.options.getTotalLedgerBytes() / 10 * 9, done: done}
		if check.start(max(n.options.CoreCount/2, 1)) {
			n.Loop.PostAfter(growthCheckTimeout, func() { check.finish(nil) })
		}
	})
}

// growthCheck evaluates the new own rules of a configuration on each ledger, without storing their conditions. It runs on the loop.
type growthCheck struct {
	pipeline *pipeline.Pipeline
	settings *config.Config
	// limitBytes is the size of all ledgers above which admission refuses a large one.
	limitBytes, growthBytes int64
	remaining               []pipeline.ClusterInfo
	visitCount              int
	// done is nil once it has been called.
	done func(error)
}

// start reports whether the check has to visit the clusters.
func (c *growthCheck) start(concurrency int) bool {
	maxBytes := c.pipeline.GetLoad().LedgerBytes * int64(1+maxRuleGrowthFactor*len(c.settings.OwnRules))
	if maxBytes <= min(c.limitBytes, c.settings.Limits.GetLedgerBytes()) {
		c.finish(nil)
		return false
	}
	c.remaining = c.pipeline.ListClusters()
	for range concurrency {
		c.visitNextCluster()
	}
	return true
}

func (c *growthCheck) visitNextCluster() {
	if len(c.remaining) == 0 || c.done == nil {
		if c.visitCount == 0 {
			c.finish(nil)
		}
		return
	}
	name, configure := c.remaining[0].Name, &cluster.Configure{Evaluation: &c.settings.Evaluation}
	c.remaining = c.remaining[1:]
	c.visitCount++
	var growthBytes int64
	c.pipeline.WithCluster(name, func(visited *cluster.Cluster) error {
		growthBytes = visited.EstimateGrowth(configure)
		return nil
	}, func(visited pipeline.ClusterInfo, _ error) {
		c.visitCount--
		if growthBytes > 0 {
			c.addGrowth(name, visited.LedgerBytes, growthBytes)
		}
		c.visitNextCluster()
	})
}

func (c *growthCheck) addGrowth(name string, ledgerBytes, growthBytes int64) {
	const advice = "narrow the rules, or add fewer at a time and resolve their findings"
	c.growthBytes += growthBytes
	switch totalBytes, maxLedgerBytes := c.pipeline.GetLoad().LedgerBytes, c.settings.Limits.GetLedgerBytes(); {
	case ledgerBytes+growthBytes > maxLedgerBytes:
		c.finish(fmt.Errorf("%w: the objects that break the new own rules would add %s to the %s of cluster %s, above %s (limits.ledger_bytes); %s",
			ErrInvalid, formatBytes(growthBytes), formatBytes(ledgerBytes), name, formatBytes(maxLedgerBytes), advice))
	case totalBytes+c.growthBytes > c.limitBytes:
		c.finish(fmt.Errorf("%w: the objects that break the new own rules would add at least %s to the %s of all ledgers, above %s (45%% of --memory-limit); %s",
			ErrInvalid, formatBytes(c.growthBytes), formatBytes(totalBytes), formatBytes(c.limitBytes), advice))
	}
}

func (c *growthCheck) finish(err error) {
	if done := c.done; done != nil {
		c.done = nil
		done(err)
	}
}

func formatBytes(count int64) string { return humanize.IBytes(uint64(count)) }

func (n *Node) listMemoryWarnings() []string {
	if n.pipeline == nil {
		return nil
	}
	names := n.pipeline.ListClustersAwaitingMemory()
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("%d clusters, such as %s, have stopped because the findings of own rules do not fit: remove those rules, and raise --memory-limit if that is not enough",
		len(names), names[0])}
}
