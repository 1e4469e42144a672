package versionmap

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/codec"
)

// Block is a list of entries in strictly ascending version order.
type Block struct {
	Versions []int64 `json:"versions,omitempty"`
	// Values is parallel to Versions, or empty in a map without values.
	Values []uint64 `json:"values,omitempty"`
}

func (b Block) slice(start, end int) Block {
	if len(b.Values) == 0 {
		return Block{Versions: b.Versions[start:end]}
	}
	return Block{Versions: b.Versions[start:end], Values: b.Values[start:end]}
}

// SplitAfter returns the entries up to version, and the rest.
func (b Block) SplitAfter(version int64) (Block, Block) {
	index, found := slices.BinarySearch(b.Versions, version)
	if found {
		index++
	}
	return b.slice(0, index), b.slice(index, len(b.Versions))
}

func (b Block) getLastVersion() int64 { return b.Versions[len(b.Versions)-1] }

func (b *Block) appendBlock(other Block) {
	b.Versions = append(b.Versions, other.Versions...)
	b.Values = append(b.Values, other.Values...)
}

// selectValuesAbove returns the entries whose value exceeds limit, in new memory.
func (b Block) selectValuesAbove(limit uint64) (selected Block) {
	for index, value := range b.Values {
		if value > limit {
			selected.appendBlock(b.slice(index, index+1))
		}
	}
	return selected
}

// mergeBlocks returns the union in new memory. Of two entries with one version, that of existing stands.
func mergeBlocks(existing, added Block) Block {
	var merged Block
	for index, version := range added.Versions {
		var lower Block
		lower, existing = existing.SplitAfter(version)
		merged.appendBlock(lower)
		if len(lower.Versions) == 0 || lower.getLastVersion() != version {
			merged.appendBlock(added.slice(index, index+1))
		}
	}
	merged.appendBlock(existing)
	return merged
}

// storedBlock has all entries of a map in (prevEnd, end]. Its key is end, and prevEnd is the key of the preceding block
// or 0, so a reader notices a block that is missing.
type storedBlock struct {
	Block
	prevEnd, end int64
}

func encodeBlock(block storedBlock, valueBytes int) []byte {
	const slackBytes = 48 // counts, the first version, the bounds and the last 8-byte store
	data := make([]byte, 0, len(block.Versions)*(1+valueBytes)+slackBytes)
	data = codec.AppendInt(codec.AppendVersions(data, block.Versions), len(block.Values)*valueBytes)
	for _, value := range block.Values {
		data = binary.LittleEndian.AppendUint64(data, value)[:len(data)+valueBytes]
	}
	return codec.AppendInt(codec.AppendInt(data, block.prevEnd), block.end)
}

// decodeBlock gives a block that states no bounds the widest ones: 0 and its last version.
func decodeBlock(data []byte, valueBytes int) (storedBlock, error) {
	decoder := codec.NewDecoder(data)
	block := storedBlock{Block: Block{Versions: decoder.ReadVersions()}}
	values := decoder.ReadBytes()
	if decoder.HasMore() {
		block.prevEnd = decoder.ReadInt()
		block.end = decoder.ReadInt()
	} else if len(block.Versions) > 0 {
		block.end = block.getLastVersion()
	}
	if block.end <= block.prevEnd || len(values) != len(block.Versions)*valueBytes {
		decoder.Fail()
	}
	if err := decoder.Finish(); err != nil {
		return storedBlock{}, fmt.Errorf("decode version block: %w", err)
	}
	if valueBytes > 0 {
		block.Values = make([]uint64, len(block.Versions))
		var padded [8]byte
		for index := range block.Values {
			copy(padded[:valueBytes], values[index*valueBytes:])
			block.Values[index] = binary.LittleEndian.Uint64(padded[:])
		}
	}
	return block, nil
}
