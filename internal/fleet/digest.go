package fleet

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"maps"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/api"
)

// bucketCount keeps a digest within a URL, and the records that one change resends at 24 in a fleet of 6,000 clusters.
const bucketCount = 256

// Digest summarizes the records of a copy of the directory in buckets, so that two copies exchange only the buckets that
// differ. The zero value is that of an empty copy.
type Digest struct {
	ConfigRevision uint64
	Buckets        [bucketCount]uint64
	// Attachments comes last, because the digest of release 0.2.0 ends before it.
	Attachments attachmentDigest
}

// ParseDigest is the inverse of Digest.String. An empty text is the zero value.
func ParseDigest(text string) (*Digest, error) {
	digest := &Digest{}
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if attachmentBytes := binary.Size(digest.Attachments); len(encoded) == binary.Size(digest)-attachmentBytes {
		encoded, _ = binary.Append(encoded, binary.LittleEndian, attachmentDigest{IsIgnored: true})
	}
	if err == nil && text != "" {
		_, err = binary.Decode(encoded, binary.LittleEndian, digest)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: digest: %w", ErrInvalid, err)
	}
	return digest, nil
}

func (d *Digest) String() string {
	encoded, _ := binary.Append(nil, binary.LittleEndian, d) // A Digest has a fixed size.
	return base64.RawURLEncoding.EncodeToString(encoded)
}

func selectBucket(name string) int { return int(xxh3.HashString(name) % bucketCount) }

func computeDigest(s *state) *Digest {
	digest := &Digest{ConfigRevision: s.Config.Revision, Attachments: computeAttachmentDigest(s)}
	for name, move := range s.Moves {
		seed := 2*move.Generation + 1 // With a seed of 0, the hash would be the one that selects the bucket.
		if move.Done {
			seed++
		}
		digest.Buckets[selectBucket(name)] += xxh3.HashStringSeed(name, seed)
	}
	return digest
}

// listDifferentBuckets returns the buckets in which d and other differ.
func (d *Digest) listDifferentBuckets(other *Digest) (buckets []int) {
	for bucket := range d.Buckets {
		if d.Buckets[bucket] != other.Buckets[bucket] {
			buckets = append(buckets, bucket)
		}
	}
	return buckets
}

// selectBuckets returns the entries of moves that are in one of buckets.
func selectBuckets(moves map[string]api.Move, buckets []int) map[string]api.Move {
	if len(buckets) == 0 {
		return nil
	}
	isSelected := make(map[int]bool, len(buckets))
	for _, bucket := range buckets {
		isSelected[bucket] = true
	}
	return maps.Collect(func(yield func(string, api.Move) bool) {
		for name, move := range moves {
			if isSelected[selectBucket(name)] && !yield(name, move) {
				return
			}
		}
	})
}
