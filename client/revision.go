package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/to-harbor/plimsoll/api"
)

func newWrite(method, path string) *request {
	return &request{method: method, path: path, timeout: queryTimeout}
}

// writeAtCurrentRevision repeats r with the revision that each refusal reports. Only a caller that still waits does so,
// so an attempt that is delivered late cannot undo a later write. r.path must have no query string.
func (c *Client) writeAtCurrentRevision(ctx context.Context, cluster string, r *request, input, output any) error {
	if input != nil {
		if err := r.setJSONBody(input); err != nil {
			return err
		}
	}
	// Each attempt has a request of its own, because a hedge can outlive it.
	for attempt := r; ; {
		err := c.fetchDocument(ctx, cluster, attempt, output)
		refusal, isReply := errors.AsType[*StatusError](err)
		// The error is only that of the last node, which may have refused the write before it proposed it.
		if err != nil && attempt != r && IsRetryable(err) && (!isReply || !refusal.Reply.OutcomeUnknown) {
			return fmt.Errorf("%s %s: %w; %s", r.method, r.path, err, api.OutcomeUnknownAdvice)
		}
		if !isReply || refusal.Reply.Revision == 0 {
			return err
		}
		attempt = new(*r)
		attempt.path += fmt.Sprint("?revision=", refusal.Reply.Revision)
	}
}
