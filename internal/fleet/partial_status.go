package fleet

import "context"

type partialStatusKey struct{}

// WithPartialStatus marks a context whose token makes a cell list only some of its clusters, so that a View does not
// remember such a list as that of the cell.
func WithPartialStatus(ctx context.Context) context.Context {
	return context.WithValue(ctx, partialStatusKey{}, true)
}

func hasPartialStatus(ctx context.Context) bool { return ctx.Value(partialStatusKey{}) != nil }
