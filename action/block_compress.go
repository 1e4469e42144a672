package action

import (
	"encoding/binary"
	"encoding/hex"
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
	methodFixedHuffman
)

// At the usual load a block has a few actions. Entropy tables of its own would take up most of what they save, and
// reading them takes as long as all the rest of decoding. So streams up to maxFixedHuffmanBytes, and up to
// maxFixedHuffmanBytesPerAction unless they are tiny, use fixed tables (journal/latency.md).
const (
	minZstandardBytes             = 512
	maxFixedHuffmanBytes          = 1536
	maxFixedHuffmanBytesPerAction = 96
)

// The fixed tables are part of the format. Each has a code for every byte.
var (
	fixedCodeTable = readFixedTable("3810b81b040000024a390c10bd40810581303010a1c81c449939040001e7d6fee1c7160613b41bfbe96722e9934d3e75efbb4fde77bef7de01")
	fixedTextTable = readFixedTable("2710c840c0060f3cf0c0034f29ddbbbb22a50b8bc8aeec5e168942b71011111191e47b7120a6fe0f")
)

// fixedTable is safe for concurrent use.
type fixedTable struct {
	source  *huff0.Scratch
	decoder *huff0.Decoder
}

func readFixedTable(hexadecimal string) fixedTable {
	description, _ := hex.DecodeString(hexadecimal)
	table, _, err := huff0.ReadTable(description, nil)
	if err != nil {
		panic(err)
	}
	return fixedTable{table, table.Decoder()}
}

func (t fixedTable) newEncoder() *huff0.Scratch {
	encoder := &huff0.Scratch{Reuse: huff0.ReusePolicyMust}
	encoder.TransferCTable(t.source)
	return encoder
}

func appendFixedHuffman(dst, data []byte, encoder *huff0.Scratch) []byte {
	compressed, _, err := huff0.Compress1X(data, encoder)
	return appendHuffmanStream(dst, data, compressed, err)
}

// appendHuffmanStream stores data itself if it is too short, or has too few or too many distinct bytes.
func appendHuffmanStream(dst, data, compressed []byte, compressionErr error) []byte {
	if compressionErr != nil || len(compressed) >= len(data) {
		compressed = data
	}
	return protowire.AppendBytes(binary.AppendUvarint(dst, uint64(len(data))), compressed)
}

func (t fixedTable) appendDecoded(dst []byte, input *stream) ([]byte, error) {
	size := input.readCount(maxFixedHuffmanBytes)
	compressed := input.readBytes()
	if len(compressed) == size {
		return append(dst, compressed...), nil
	}
	dst = slices.Grow(dst, size)
	data, err := t.decoder.Decompress1X(dst[len(dst):][:0:size], compressed)
	if err == nil && len(data) != size {
		err = errMalformedBlock
	}
	return append(dst, data...), err
}

// Blocks of many small actions occur at top load. Huffman coding alone makes them 4 bytes an action larger than
// Zstandard does, in a fraction of the time (journal/ingest-speed.md). Large actions, such as pools, are repetitive
// and need Zstandard's matches.
const (
	minHuffmanActions        = 160
	maxHuffmanBytesPerAction = 48
)

type streamCompressor struct {
	zstandard                      *zstd.Encoder
	huffman, fixedCodes, fixedText *huff0.Scratch
}

func newStreamCompressor() streamCompressor {
	// The options are constant and valid. The container of a block checksums it.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<18), zstd.WithAllLitEntropyCompression(true))
	return streamCompressor{encoder, &huff0.Scratch{Reuse: huff0.ReusePolicyNone}, fixedCodeTable.newEncoder(), fixedTextTable.newEncoder()}
}

func (c streamCompressor) appendStreams(dst, codes, text []byte, actionCount int) []byte {
	if len(codes)+len(text) <= min(max(minZstandardBytes, actionCount*maxFixedHuffmanBytesPerAction), maxFixedHuffmanBytes) {
		return appendFixedHuffman(appendFixedHuffman(append(dst, methodFixedHuffman), codes, c.fixedCodes), text, c.fixedText)
	}
	if actionCount >= minHuffmanActions && len(codes)+len(text) <= min(actionCount*maxHuffmanBytesPerAction, huff0.BlockSizeMax) {
		return c.appendHuffman(c.appendHuffman(append(dst, methodHuffman), codes), text)
	}
	return c.zstandard.EncodeAll(text, c.zstandard.EncodeAll(codes, append(dst, methodZstandard)))
}

func (c streamCompressor) appendHuffman(dst, data []byte) []byte {
	compressed, _, err := huff0.Compress4X(data, c.huffman)
	return appendHuffmanStream(dst, data, compressed, err)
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
	switch input.readCount(methodFixedHuffman) {
	case methodFixedHuffman:
		dst, err = fixedCodeTable.appendDecoded(dst, input)
		if err == nil {
			dst, err = fixedTextTable.appendDecoded(dst, input)
		}
	case methodHuffman:
		dst, err = d.appendHuffman(dst, input)
		if err == nil {
			dst, err = d.appendHuffman(dst, input)
		}
	default:
		dst, err = d.zstandard.DecodeAll(input.takeBytes(len(input.data)-input.offset), dst)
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
