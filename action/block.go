package action

// The block format is described in docs/formats/action-block.md.

const (
	blockFormatVersion = 3
	// maxBlockStreamBytes bounds the decompressed streams of a block.
	maxBlockStreamBytes = 1 << 30
)

// The first code of an action is its kind with these flags.
const (
	kindMask          = 0x0f
	flagUnlinked      = 0x10 // PrevVersion is not the Version of the preceding action
	flagNewCluster    = 0x20
	flagActorInferred = 0x40
)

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

// blockContext has the previous values, relative to which a block stores the next ones.
type blockContext struct {
	version, time   int64
	cluster, tenant string
	actors          [kindMask + 1]string
	// previous is indexed by field.context.
	previous [maxFieldNames][contextsPerName]string
}

// getPrevious returns the previous value of string number index of f.
func (c *blockContext) getPrevious(f *field, index int) *string {
	return &c.previous[f.context][min(index, contextsPerName-1)]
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
