// Package format encodes the fields of a ledger's checkpoint. docs/internals/formats/ledger.md describes it.
//
// The format has neither checksums nor compression, because the stream that embeds it has both.
package format

const (
	// Magic starts a checkpoint.
	Magic = "PLIMLDGR"
	// Version follows it.
	Version = 3
	// A chunk ends with the record that takes it past targetChunkBytes.
	targetChunkBytes = 64 << 10
	maxChunkBytes    = 256 << 20
	// chunkHeaderBytes is the size of a chunk's length.
	chunkHeaderBytes = 4
)

// Tag is the first field of a record. The values are stored.
type Tag int64

// The tags.
const (
	TagEnd Tag = iota + 1
	TagLedger
	TagDefinitions
	TagClaim
	TagPod
	TagPool
	TagDevice
	TagCounter
	TagEntry
	TagReportedNamespace
	TagForeignWrite
	TagForeignObject
	_
	TagListing
	TagListedClaim
	TagReleasedClaim
	TagCondition
	TagNamedGroup
	TagCoverageGap
	TagTracker
	TagConvertedShare
	TagLostGrant
	TagForeignInventory
	TagRepublish
	TagFormerCost
	TagUncheckedRequest
	TagPendingRename
	TagCapacityRename
	TagUncertainty
	TagReplacedNode
	TagStepwiseRename
	TagInheritedCharge
	TagProvisionalPool
	TagWithdrawnLimits
	TagSeizedNamespace
)
