package ingest

import (
	"cmp"
	"slices"
)

// PartialError reports a request of which the actions of all clusters but some, if there are such, are durable.
type PartialError struct {
	// Clusters has the others with their epoch suffixes, sorted.
	Clusters []string
	// Cause is the ErrOverloaded of the first.
	Cause error
}

func (e *PartialError) Error() string { return e.Cause.Error() }
func (e *PartialError) Unwrap() error { return e.Cause }

// refuseCluster excludes the share refused from the request, with the other epochs of its cluster.
func (r *Request) refuseCluster(refused *share, cause error) {
	if r.refusal == nil {
		r.refusal = cause
	}
	for s := refused; s != nil && !s.isRefused; s = s.sibling {
		s.isRefused = true
		r.refusedCount++
	}
}

// linkSiblings sets share.sibling in shares that are sorted by epoch number.
func linkSiblings(shares []*share) {
	if len(shares) < 2 || shares[0].epochNumber == shares[len(shares)-1].epochNumber {
		return
	}
	firstShares := make(map[string]*share, len(shares))
	for _, s := range shares {
		first := firstShares[s.name]
		if first == nil {
			firstShares[s.name] = s
			continue
		}
		s.sibling, first.sibling = cmp.Or(first.sibling, first), s
	}
}

func (r *Request) isWhollyRefused() bool { return r.refusal != nil && r.refusedCount == len(r.shares) }

// describeRefusal returns the outcome of a request whose other shares have committed.
func (r *Request) describeRefusal() error {
	if r.refusal == nil {
		return nil
	}
	partial := &PartialError{Cause: r.refusal}
	for _, s := range r.shares {
		if s.isRefused {
			partial.Clusters = append(partial.Clusters, s.epoch)
		}
	}
	slices.Sort(partial.Clusters)
	return partial
}
