package archiver

import "context"

// DetectSuccessor stops this instance if the archive has the timeline of a later one. It runs on any node.
func (a *Archiver) DetectSuccessor(ctx context.Context) error {
	return a.runWithStore(ctx, a.detectSuccessor)
}
