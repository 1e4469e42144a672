package action

import "math/bits"

// The block format is described in docs/internals/formats/action-block.md.

const (
	blockFormatVersion = 6
	// release030BlockFormatVersion is the newest format that release 0.3.0 reads.
	release030BlockFormatVersion = 5
	// baseBlockFormatVersion is the format of a block without a field of a later one, so that release 0.2.0 can read it.
	baseBlockFormatVersion = 4
	// oldestBlockFormatVersion is the oldest format that DecodeBlock reads. Stored blocks are never rewritten.
	oldestBlockFormatVersion = 3
	// obsoleteHeaderFieldCount is the number of integers that only the header of that format has.
	obsoleteHeaderFieldCount = 7
	// maxBlockStreamBytes bounds the decompressed streams of a block.
	maxBlockStreamBytes = 1 << 30
)

// The first code of an action has these flags. Its other bits are the kind: the low four in lowKindMask, and the rest
// above the flags.
const (
	lowKindMask       = 0x0f
	flagUnlinked      = 0x10 // PrevVersion is not the Version of the preceding action
	flagNewCluster    = 0x20
	flagActorInferred = 0x40
	flagCount         = 3
	// flagReplayed, of format 5, lies above the bits of every kind.
	flagReplayed = 0x2000
)

func packKind(kind Kind) uint64 {
	return uint64(kind&lowKindMask) | uint64(kind&^lowKindMask)<<flagCount
}

// unpackKind returns the kind of a first code. It is invalid if the code is.
func unpackKind(code uint64) Kind {
	return Kind(min(code&lowKindMask|code&^flagReplayed>>flagCount&^lowKindMask, uint64(kindCount)))
}

// The first code of a string.
const (
	codeEmpty          = iota
	codePrevious       // the previous value
	codeUUID           // 16 random bytes
	codeAfterPrevious  // a prefix of the previous value, then text
	codeAfterTenant    // the last tenant, then text
	codeFirstReference // plus an index of the string table
)

// predefinedStrings are the first entries of every block's string table.
var predefinedStrings = []string{
	"cpu", "memory", "pods", "ephemeral-storage", "nvidia.com/gpu", UnitBytes, UnitMilli, UnitCount,
	"kube-scheduler", "kube-controller-manager", "kubelet", "kubernetes.io/metadata.name", "plimsoll.io/tenant",
}

// contextsPerName is the number of strings at the start of a list that each have a previous value of their own.
const contextsPerName = 4

// BlockBase has values that the container of a block stores anyway. The block stores its first action relative to them.
type BlockBase struct {
	Cluster       string
	Version, Time int64
}

// blockContext has the previous values, relative to which a block stores the next ones.
type blockContext struct {
	version, time   int64
	cluster, tenant string
	actors          [kindCount]string
	// previous is indexed by field.context.
	previous [maxFieldNames][contextsPerName]string
	// usedContexts has a bit for each element of previous that may be set. A small block sets few.
	usedContexts [(maxFieldNames + 63) / 64]uint64
}

func (c *blockContext) setBase(base BlockBase) {
	c.cluster, c.version, c.time = base.Cluster, base.Version, base.Time
}

func (c *blockContext) resetContext() {
	c.setBase(BlockBase{})
	c.tenant = ""
	clear(c.actors[:])
	for wordIndex, word := range c.usedContexts {
		for ; word != 0; word &= word - 1 {
			clear(c.previous[wordIndex*64+bits.TrailingZeros64(word)][:])
		}
	}
	clear(c.usedContexts[:])
}

// getPrevious returns the previous value of string number index of f.
func (c *blockContext) getPrevious(f *field, index int) *string {
	c.usedContexts[f.context/64] |= 1 << (f.context % 64)
	return &c.previous[f.context][min(index, contextsPerName-1)]
}

// countFields returns the number of fields that a block of format version can store.
func (s *schema) countFields(version uint64) int {
	switch version {
	case baseBlockFormatVersion:
		return s.format4Count
	case release030BlockFormatVersion:
		return s.format5Count
	case blockFormatVersion:
		return len(s.fields)
	default:
		return s.denseCount
	}
}

// listStoredFields returns the bit set of the fields that a block stores: the dense ones, then those of sparseFields.
func (s *schema) listStoredFields(sparseFields uint64) uint64 {
	return 1<<s.denseCount - 1 | sparseFields<<s.denseCount
}

const mebibyteBits = 20

// packAmount shortens a multiple of 2^20, as most amounts of memory are, and marks it in the lowest bit.
func packAmount(amount int64) uint64 {
	if amount%(1<<mebibyteBits) == 0 {
		return uint64(amount)>>mebibyteBits<<1 | 1
	}
	return uint64(amount) << 1
}

func unpackAmount(packed uint64) int64 { return int64(packed >> 1 << (packed & 1 * mebibyteBits)) }
