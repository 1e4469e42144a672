package simulator

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/google/uuid"
	"github.com/zeebo/xxh3"
)

type random struct{ *rand.Rand }

// newRandom returns the generator of the named stream of seed.
func newRandom(seed uint64, stream string) *random {
	return &random{rand.New(rand.NewPCG(seed, xxh3.HashStringSeed(stream, seed)))}
}

// generateUID returns a version 4 UUID.
func (r *random) generateUID() string {
	var id uuid.UUID
	binary.BigEndian.PutUint64(id[:8], r.Uint64()&^0xf000|0x4000)
	binary.BigEndian.PutUint64(id[8:], r.Uint64()>>2|1<<63)
	return id.String()
}

// generateName appends five random characters to prefix, as Kubernetes does for metadata.generateName.
func (r *random) generateName(prefix string) string {
	const alphabet = "bcdfghjklmnpqrstvwxz2456789"
	var suffix [5]byte
	bits := r.Uint64()
	for index := range suffix {
		suffix[index] = alphabet[bits%uint64(len(alphabet))]
		bits /= uint64(len(alphabet))
	}
	return prefix + string(suffix[:])
}

func pickItem[T any](r *random, items []T) T { return items[r.IntN(len(items))] }

// zipf is the cumulative distribution of ranks, counted from 0, whose weights follow Zipf's law.
type zipf []float64

func newZipf(rankCount int, exponent float64) zipf {
	cumulative := make(zipf, rankCount)
	total := 0.0
	for rank := range cumulative {
		total += math.Pow(float64(rank+1), -exponent)
		cumulative[rank] = total
	}
	for rank := range cumulative {
		cumulative[rank] /= total
	}
	return cumulative
}

func (z zipf) sample(r *random) int {
	rank, _ := slices.BinarySearch(z, r.Float64())
	return rank
}

func (z zipf) getWeight(rank int) float64 {
	if rank == 0 {
		return z[0]
	}
	return z[rank] - z[rank-1]
}

// poissonProcess schedules events by the number of actions that a populated cluster has committed.
type poissonProcess struct{ rate, nextActionCount float64 }

func (c *Cluster) newPoissonProcess(rate float64) *poissonProcess {
	return &poissonProcess{rate, c.random.ExpFloat64() / rate}
}

// isDue reports whether an event of process is due, and consumes it.
func (c *Cluster) isDue(process *poissonProcess) bool {
	if float64(c.steadyActionCount) <= process.nextActionCount {
		return false
	}
	process.nextActionCount += c.random.ExpFloat64() / process.rate
	return true
}
