package rollout

import (
	"context"
	"errors"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// keyRestartSpacing exceeds the time by which two kubelets can differ in updating a Secret.
const keyRestartSpacing = 2 * time.Minute

// ErrStaleKey ends a node whose container must restart.
var ErrStaleKey = errors.New("exiting so that the container restarts: --tls-cert has a new key, and --tls-key is a mount of the deleted one")

// WaitForKeyRestart returns ErrStaleKey once the node should exit to mount its new key, or nil when ctx ends.
// The members take turns in the order of their names. No turn comes while one of them is not serving, so a key that does
// not load stops only one node.
func WaitForKeyRestart(ctx context.Context, nodeName string, hasStaleKey func() bool, getHealth func() *api.Health) error {
	var dueCount int
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		health := getHealth()
		isDue, turn := health != nil && len(health.Members) > 0 && hasStaleKey(), 1
		for index := 0; isDue && index < len(health.Members); index++ {
			member := &health.Members[index]
			if isDue = member.Phase == api.PhaseServing && !member.CutOff; member.Name < nodeName {
				turn++
			}
		}
		if dueCount++; !isDue {
			dueCount = 0
		} else if time.Duration(dueCount)*time.Second >= time.Duration(turn)*keyRestartSpacing {
			return ErrStaleKey
		}
	}
}
