package node

import (
	"fmt"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/config"
)

const secretCheckInterval = time.Second

// secretMonitor finds out whether this node could deliver to the configured receivers. Its peers learn the result, because
// any node can come to deliver.
type secretMonitor struct {
	// worker is nil until the first check.
	worker     platform.Worker
	isChecking bool
	checked    *config.Config
	checkedAt  time.Duration
	// missingSecret is the result of the last findOwnMissingSecret.
	missingSecret string
}

// checkSecrets starts a check if the configuration has changed, or the last one is secretCheckInterval old.
func (n *Node) checkSecrets() {
	monitor, settings := &n.secrets, n.Config()
	if n.options.CheckSecrets == nil || monitor.isChecking || settings == monitor.checked && n.Clock.Elapsed()-monitor.checkedAt < secretCheckInterval {
		return
	}
	if monitor.worker == nil {
		monitor.worker = n.Loop.NewWorker("secret-check", 1)
	}
	monitor.isChecking, monitor.checked, monitor.checkedAt = true, settings, n.Clock.Elapsed()
	var missingSecret string
	monitor.worker.Submit(func() { missingSecret = n.findOwnMissingSecret() }, func() {
		monitor.isChecking, monitor.missingSecret = false, missingSecret
	})
}

// findOwnMissingSecret reads files, so it must not run on the loop.
func (n *Node) findOwnMissingSecret() string {
	if n.options.CheckSecrets == nil {
		return ""
	}
	if err := n.options.CheckSecrets(n.Config()); err != nil {
		return fmt.Sprintf("node %s cannot deliver to %v", n.options.Name, err)
	}
	return ""
}

// FindMissingSecret describes a secret of the configuration that this node or a reachable peer cannot read, or returns "".
func (n *Node) FindMissingSecret() string {
	for _, member := range n.GetHealth().Members {
		if member.MissingSecret != "" && member.Name != n.options.Name {
			return member.MissingSecret
		}
	}
	return n.findOwnMissingSecret()
}
