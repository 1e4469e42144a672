package incident

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/to-harbor/plimsoll/internal/base/codec"
)

const snapshotWindowBytes = 1 << 18

// Encode returns a snapshot that Tracker.Restore accepts: a compressed sequence of JSON documents, which together are
// the state. It has one for each cluster, because a single one took six times its size in buffers at each checkpoint.
func (s *State) Encode() []byte {
	var snapshot bytes.Buffer
	// The options are valid and the buffer accepts every write, so no call can fail.
	compressor, _ := zstd.NewWriter(&snapshot,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(snapshotWindowBytes))
	shared := *s
	shared.Clusters = map[string]*Cluster{}
	_, _ = compressor.Write(encodeJSON(&shared))
	for _, name := range slices.Sorted(maps.Keys(s.Clusters)) {
		_, _ = compressor.Write(encodeJSON(map[string]map[string]*Cluster{"clusters": {name: s.Clusters[name]}}))
	}
	_ = compressor.Close()
	return snapshot.Bytes()
}

// decode merges the documents of snapshot into s.
func (s *State) decode(snapshot []byte) error {
	decompressor, err := zstd.NewReader(bytes.NewReader(snapshot), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	for decoder := json.NewDecoder(decompressor); ; {
		if err := decoder.Decode(s); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// Freeze returns a function that encodes the current state. It copies only what later changes write in place.
func (t *Tracker) Freeze() (encode func() []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	frozen := *t.state
	frozen.Clusters = cloneValues(frozen.Clusters, (*Cluster).clone)
	frozen.Arrivals = maps.Clone(frozen.Arrivals)
	frozen.Cursors = cloneValues(frozen.Cursors, (*Cursor).clone)
	frozen.Resolved = cloneRecords(frozen.Resolved)
	frozen.Removals = slices.Clone(frozen.Removals)
	frozen.Silences = slices.Clone(frozen.Silences)
	return frozen.Encode
}

// Restore replaces the state by a snapshot, or by the empty state if there is none.
func (t *Tracker) Restore(snapshot []byte) error {
	restored := NewState()
	if len(snapshot) > 0 {
		if err := restored.decode(snapshot); err != nil {
			return fmt.Errorf("decode the incidents: %w", err)
		}
	}
	if restored.FormatVersion != formatVersion {
		return codec.NewVersionError("incidents", restored.FormatVersion, formatVersion)
	}
	for _, record := range slices.AppendSeq(slices.Clone(restored.Resolved), restored.iterateOpen()) {
		restored.indexRecord(record)
	}
	for _, tracked := range restored.Clusters {
		tracked.buildIndexes()
	}
	t.updateState(func(s *State) { *s = *restored })
	return nil
}
