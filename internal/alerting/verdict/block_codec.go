package verdict

import (
	"cmp"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/to-harbor/plimsoll/internal/base/codec"
)

// A stored list of lines is one Zstandard frame or, in a storm, runsMarker and a list of runs. A run is the consecutive
// lines of one cluster as an S2 block, which the feed and the cluster's copies share. Runs take 1.6 times the space and
// a seventh of the CPU time (journal/alert-cost.md).
const (
	// runsMarker starts no Zstandard frame.
	runsMarker = 0
	// maxStormBlockSpan is the time in which a storm fills a block. At that rate Zstandard takes 3% of a core.
	maxStormBlockSpan = blockAlertCount * time.Millisecond
	compressorCount   = 4
	maxDecodedBytes   = 1 << 30
)

var (
	blockCompressor, _   = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(compressorCount), zstd.WithWindowSize(1<<18))
	blockDecompressor, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxDecodedBytes))
)

// isStormBlock depends only on committed times, so every node chooses the same form.
func isStormBlock(entries []feedEntry) bool {
	return entries[len(entries)-1].raisedAt.Sub(entries[0].raisedAt).Abs() < maxStormBlockSpan
}

// linesCompressor reuses its buffers for one block after the other.
type linesCompressor struct {
	lines, compressed, runData []byte
	runs                       []compressedRun
}

// compressedRun locates a run, with its length, in linesCompressor.runData.
type compressedRun struct {
	clusterName string
	start, end  int
}

func (c *linesCompressor) joinLines(entries []feedEntry) []byte {
	c.lines = c.lines[:0]
	for index := range entries {
		c.lines = append(c.lines, entries[index].line...)
	}
	return c.lines
}

func (c *linesCompressor) compressFrame(entries []feedEntry) []byte {
	c.compressed = blockCompressor.EncodeAll(c.joinLines(entries), c.compressed[:0])
	return slices.Clone(c.compressed)
}

// compressRuns returns all entries as runs, and keeps those for selectRuns.
func (c *linesCompressor) compressRuns(entries []feedEntry) []byte {
	c.runData, c.runs = append(c.runData[:0], runsMarker), c.runs[:0]
	for len(entries) > 0 {
		run, count := compressedRun{clusterName: entries[0].clusterName, start: len(c.runData)}, 1
		for count < len(entries) && entries[count].clusterName == run.clusterName {
			count++
		}
		c.compressed = s2.Encode(c.compressed[:cap(c.compressed)], c.joinLines(entries[:count]))
		c.runData = codec.AppendBytes(c.runData, c.compressed)
		run.end = len(c.runData)
		c.runs, entries = append(c.runs, run), entries[count:]
	}
	return slices.Clone(c.runData)
}

// selectRuns returns the runs of one cluster from the last compressRuns.
func (c *linesCompressor) selectRuns(clusterName string) []byte {
	selected := []byte{runsMarker}
	for _, run := range c.runs {
		if run.clusterName == clusterName {
			selected = append(selected, c.runData[run.start:run.end]...)
		}
	}
	return selected
}

// decompressLines reads either form.
func decompressLines(data []byte) (lines []byte, err error) {
	if len(data) == 0 || data[0] != runsMarker {
		return blockDecompressor.DecodeAll(data, nil)
	}
	var runs [][]byte
	decoder, byteCount := codec.NewDecoder(data[1:]), 0
	for decoder.HasMore() {
		run := decoder.ReadBytes()
		length, err := s2.DecodedLen(run)
		if byteCount += length; err != nil || byteCount > maxDecodedBytes {
			return nil, cmp.Or(err, s2.ErrTooLarge)
		}
		runs = append(runs, run)
	}
	lines = make([]byte, 0, byteCount)
	for _, run := range runs {
		decoded, err := s2.Decode(lines[len(lines):cap(lines)], run)
		if err != nil {
			return nil, err
		}
		lines = lines[:len(lines)+len(decoded)]
	}
	return lines, decoder.Finish()
}
