package commit

import (
	"context"
	"errors"
	"time"

	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// RunProbes passes read to receiver.ProbeRevision once per interval. It returns when ctx ends, the revision
// decreases, or no probe has succeeded for ContactTimeout. After such an outage the store may have been restored
// from a backup, so the caller must verify its history before it continues.
func RunProbes(ctx context.Context, receiver Receiver, interval time.Duration, read func(context.Context) (int64, error)) error {
	succeededAt := time.Now()
	return wait.PollUntilContextCancel(ctx, interval, true, func(ctx context.Context) (bool, error) {
		err := receiver.ProbeRevision(ctx, read)
		if err == nil {
			succeededAt = time.Now()
		} else if errors.Is(err, stream.ErrRevisionDecreased) || time.Since(succeededAt) >= ContactTimeout {
			return false, err
		}
		return false, nil
	})
}
