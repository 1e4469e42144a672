package fleet

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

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
	// The digest of release 0.2.0 ends before Attachments, and that of release 0.3.0 before its Checksum.
	Attachments attachmentDigest
	Checksum    checksum
}

// checksum covers the entries of all buckets, or is 0 if the caller has sent none. Two changes can cancel in a bucket, because
// XXH3 combines a short name with its seed by XOR. Every release compares the buckets, so their hash cannot change.
type checksum uint64

func (c *checksum) addEntry(name string, number uint64) {
	*c += checksum(xxh3.Hash(binary.LittleEndian.AppendUint64([]byte(name), number)))
}

// listDifferentHashes returns the indexes at which own and other differ, or all of them if only their checksums do.
func listDifferentHashes(own, other []uint64, ownChecksum, otherChecksum checksum) (buckets []int) {
	hasCancelled := ownChecksum != otherChecksum && ownChecksum != 0 && otherChecksum != 0 && slices.Equal(own, other)
	for bucket := range own {
		if own[bucket] != other[bucket] || hasCancelled {
			buckets = append(buckets, bucket)
		}
	}
	return buckets
}

// ParseDigest is the inverse of Digest.String. An empty text is the zero value.
func ParseDigest(text string) (*Digest, error) {
	digest := &Digest{}
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	switch checksumBytes := binary.Size(digest.Checksum); binary.Size(digest) - len(encoded) {
	case binary.Size(digest.Attachments) + checksumBytes:
		encoded, _ = binary.Append(encoded, binary.LittleEndian, attachmentDigest{IsIgnored: true})
		encoded = append(encoded, make([]byte, checksumBytes)...)
	case 2 * checksumBytes:
		encoded = append(encoded, make([]byte, 2*checksumBytes)...)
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
		digest.Checksum.addEntry(name, seed)
	}
	return digest
}

// listDifferentBuckets returns the buckets in which d and other differ.
func (d *Digest) listDifferentBuckets(other *Digest) []int {
	return listDifferentHashes(d.Buckets[:], other.Buckets[:], d.Checksum, other.Checksum)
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
