// Package upload sends recorded actions to a cell.
package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
)

// pacingStepsPerSecond is how often a rate-limited upload releases actions.
const pacingStepsPerSecond = 100

// Report describes an upload of which every action was acknowledged.
type Report struct {
	// ActionCount excludes heartbeats.
	ActionCount int
	// NewestVersions holds the highest version of each cluster in the input.
	NewestVersions map[string]int64
}

// SendFiles sends the recordings at paths, at up to actionsPerSecond (0 for no limit), and returns once all
// actions are acknowledged. It validates the regular files first, so an invalid one sends nothing. A pipe can
// be read only once and is sent as it arrives.
func SendFiles(ctx context.Context, sender *client.Sender, paths []string, stdin io.Reader, actionsPerSecond float64) (Report, error) {
	report := Report{NewestVersions: map[string]int64{}}
	regularFiles := slices.DeleteFunc(slices.Clone(paths), isPipe)
	if err := actionfile.Read(ctx, regularFiles, nil, func([]action.Action) error { return nil }); err != nil {
		return report, fmt.Errorf("%w; nothing was sent", err)
	}
	limiter, stepSize := rate.NewLimiter(rate.Inf, 0), math.MaxInt32
	if actionsPerSecond > 0 {
		stepSize = int(min(math.Ceil(actionsPerSecond/pacingStepsPerSecond), 1<<20))
		// The second step of the burst makes up for a late wake-up.
		limiter = rate.NewLimiter(rate.Limit(actionsPerSecond), 2*stepSize-1)
	}
	err := actionfile.Read(ctx, paths, stdin, func(actions []action.Action) error {
		for step := range slices.Chunk(actions, stepSize) {
			if err := limiter.WaitN(ctx, len(step)); err != nil {
				return err
			}
			if err := sender.Add(ctx, step...); err != nil {
				return err
			}
			report.addActions(step)
		}
		return nil
	})
	switch flushErr := sender.Flush(ctx); {
	case ctx.Err() != nil:
		return report, fmt.Errorf("stopped before every action was acknowledged (%w); sending the input again is safe", context.Cause(ctx))
	case flushErr != nil:
		return report, flushErr
	case err != nil:
		return report, fmt.Errorf("%w; %d earlier actions were sent", err, report.ActionCount)
	case len(report.NewestVersions) == 0:
		return report, errors.New("the input has no action")
	default:
		return report, nil
	}
}

func isPipe(path string) bool {
	info, err := os.Stat(path)
	return path == actionfile.StandardStream || err == nil && !info.Mode().IsRegular() && !info.IsDir()
}

func (r *Report) addActions(actions []action.Action) {
	for i := range actions {
		a := &actions[i]
		if !a.IsHeartbeat() {
			r.ActionCount++
		}
		if newest, isKnown := r.NewestVersions[a.Cluster]; !isKnown || a.Version > newest {
			r.NewestVersions[strings.Clone(a.Cluster)] = a.Version
		}
	}
}

// SendHeartbeats announces newestVersions once a second until ctx ends or sender fails.
func SendHeartbeats(ctx context.Context, sender *client.Sender, newestVersions map[string]int64) error {
	for ticks := time.Tick(time.Second); sender.Err() == nil; {
		for cluster, version := range newestVersions {
			sender.Heartbeat(cluster, version)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
	}
	return sender.Err()
}
