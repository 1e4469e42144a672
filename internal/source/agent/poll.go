package agent

import (
	"context"
	"time"
)

// pollUntil calls poll now, and again interval after each return, until it reports isDone or an error, or ctx ends.
func pollUntil(ctx context.Context, interval time.Duration, poll func(context.Context) (isDone bool, err error)) error {
	for {
		if isDone, err := poll(ctx); isDone || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(interval):
		}
	}
}

// runPeriodically calls task once per interval, until it fails or ctx ends.
func runPeriodically(ctx context.Context, interval time.Duration, task func(context.Context) error) error {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
		if err := task(ctx); err != nil {
			return err
		}
	}
}

// sleepUntil blocks until deadline, but for at least minDuration, unless ctx ends.
func sleepUntil(ctx context.Context, deadline time.Time, minDuration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(max(time.Until(deadline), minDuration)):
		return nil
	}
}
