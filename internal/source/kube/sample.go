package kube

import (
	"context"
	"fmt"
	"time"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

const (
	sampleInterval = 2 * time.Second
	// unreadableSampleInterval keeps an agent without the permission from filling the audit log.
	unreadableSampleInterval = time.Minute
)

func (s *state) GetSample() stream.Witness {
	if sample := s.sample.Load(); sample != nil {
		return *sample
	}
	return stream.Witness{}
}

// takeSamples reads the digest of the Leases at the revision of s, until ctx ends. No commit waits for it.
func (s *state) takeSamples(ctx context.Context, connectionCount int64) {
	source, hasLeases := s.connection.Store.(commit.LeaseSource)
	for hasLeases && ctx.Err() == nil {
		interval, revision := sampleInterval, s.verifiedRevision.Load()
		if revision > s.GetSample().Revision {
			switch digest, err := source.ReadLeaseDigest(ctx, revision); {
			case err != nil, countConnections(source) != connectionCount: // The watches handle both.
			case digest == 0:
				interval = unreadableSampleInterval
				s.sample.Store(nil)
			default:
				s.sample.Store(&stream.Witness{Revision: revision, Hash: digest})
			}
		}
		select {
		case <-ctx.Done():
		case <-time.After(interval):
		}
	}
}

func (c *connection) VerifySample(ctx context.Context, sample stream.Witness) error {
	source, hasLeases := c.Store.(commit.LeaseSource)
	if !hasLeases || sample.Hash == 0 {
		return nil
	}
	digest, err := source.ReadLeaseDigest(ctx, sample.Revision)
	if err == nil && digest != 0 && digest != sample.Hash {
		return fmt.Errorf("%w: its Leases at revision %d differ from those observed earlier", stream.ErrHistoryDiverged, sample.Revision)
	}
	return err
}
