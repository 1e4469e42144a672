package action

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
)

// The methods by which a block compresses its code and text streams. The two have different byte frequencies, so
// each gets entropy tables of its own.
const (
	methodZstandard = iota
	methodHuffman
)

// Blocks of many small actions occur at top load. Huffman coding alone makes them 4 bytes an action larger than
// Zstandard does, in a fraction of the time (journal/ingest-speed.md). Large actions, such as pools, are repetitive
// and need Zstandard's matches.
const (
	minHuffmanActions        = 160
	maxHuffmanBytesPerAction = 48
)

type streamCompressor struct {
	zstandard *zstd.Encoder
	huffman   *huff0.Scratch
}

func newStreamCompressor() streamCompressor {
	// The options are constant and valid. The container of a block checksums it.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<18), zstd.WithAllLitEntropyCompression(true))
	return streamCompressor{encoder, &huff0.Scratch{Reuse: huff0.ReusePolicyNone}}
}

func (c streamCompressor) appendStreams(dst, codes, text []byte, actionCount int) []byte {
	if actionCount >= minHuffmanActions && len(codes)+len(text) <= min(actionCount*maxHuffmanBytesPerAction, huff0.BlockSizeMax) {
		return c.appendHuffman(c.appendHuffman(append(dst, methodHuffman), codes), text)
	}
	return c.zstandard.EncodeAll(text, c.zstandard.EncodeAll(codes, append(dst, methodZstandard)))
}

func (c streamCompressor) appendHuffman(dst, data []byte) []byte {
	compressed, _, err := huff0.Compress4X(data, c.huffman)
	if err != nil || len(compressed) >= len(data) {
		compressed = data // It is too short, or has too few or too many distinct bytes.
	}
	return protowire.AppendBytes(binary.AppendUvarint(dst, uint64(len(data))), compressed)
}

type streamDecompressor struct {
	zstandard *zstd.Decoder
	huffman   *huff0.Scratch
}

func newStreamDecompressor() streamDecompressor {
	// The options are constant and valid.
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBlockStreamBytes))
	return streamDecompressor{decoder, new(huff0.Scratch)}
}

// appendStreams reads the rest of input, and appends the code stream and then the text stream.
func (d streamDecompressor) appendStreams(dst []byte, input *stream) (_ []byte, err error) {
	if input.readCount(methodHuffman) == methodZstandard {
		dst, err = d.zstandard.DecodeAll(input.takeBytes(len(input.data)-input.offset), dst)
	} else if dst, err = d.appendHuffman(dst, input); err == nil {
		dst, err = d.appendHuffman(dst, input)
	}
	if err != nil || !input.isConsumed() {
		return nil, errors.Join(errMalformedBlock, err)
	}
	return dst, nil
}

func (d streamDecompressor) appendHuffman(dst []byte, input *stream) ([]byte, error) {
	size := input.readCount(huff0.BlockSizeMax)
	compressed := input.readBytes()
	if len(compressed) == size {
		return append(dst, compressed...), nil
	}
	table, compressed, err := huff0.ReadTable(compressed, d.huffman)
	if err != nil {
		return nil, err
	}
	dst = slices.Grow(dst, size)
	// The capacity tells the decoder the size.
	data, err := table.Decoder().Decompress4X(dst[len(dst):][:0:size], compressed)
	return append(dst, data...), err
}
