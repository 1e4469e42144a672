package incident

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/to-harbor/plimsoll/internal/base/codec"
)

const snapshotWindowBytes = 1 << 18

// Encode returns a snapshot that Tracker.Restore accepts: a compressed sequence of JSON documents, which together are
// the state. It has one for each cluster, because a single one took six times its size in buffers at each checkpoint.
func (s *State) Encode() []byte {
	return s.encodeClusters(slices.Sorted(maps.Keys(s.Clusters)), func(name string) *Cluster { return s.Clusters[name] })
}

func (s *State) encodeClusters(names []string, getCluster func(name string) *Cluster) []byte {
	var snapshot bytes.Buffer
	// The options are valid and the buffer accepts every write, so no call can fail.
	compressor, _ := zstd.NewWriter(&snapshot,
		zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(snapshotWindowBytes))
	shared := *s
	shared.Clusters = map[string]*Cluster{}
	_, _ = compressor.Write(encodeJSON(&shared))
	for _, name := range names {
		writeCluster(compressor, name, getCluster(name))
	}
	_ = compressor.Close()
	return snapshot.Bytes()
}

// writeCluster writes the document of one cluster to output, which cannot fail. It encodes one record at a time, because
// encoding/json keeps its largest buffers for as long as the process encodes anything.
func writeCluster(output io.Writer, name string, tracked *Cluster) {
	rest := *tracked
	rest.Open, rest.Delayed = nil, nil
	_, _ = fmt.Fprintf(output, `{"clusters":{%s:{`, encodeJSON(name))
	separator := ""
	writeRecords := func(key string, records []*Record) {
		prefix := separator + `"` + key + `":[`
		for _, record := range records {
			document := *record
			document.unpackMembers()
			_, _ = io.WriteString(output, prefix)
			_, _ = output.Write(encodeJSON(&document))
			prefix, separator = ",", "],"
		}
	}
	writeRecords("open", tracked.Open)
	writeRecords("delayed", tracked.Delayed)
	fields := encodeJSON(&rest)[len("{"):]
	if len(fields) == len("}") {
		separator = strings.TrimSuffix(separator, ",")
	}
	_, _ = fmt.Fprintf(output, "%s%s}}", separator, fields)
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

// frozenCluster is a cluster as it was at a Freeze. Tracker.mutex guards it.
type frozenCluster struct{ cluster *Cluster }

// detachSnapshot gives the frozen states that refer to c a copy, so that c can change. c may be nil.
func (c *Cluster) detachSnapshot() {
	if c != nil && c.snapshot != nil {
		c.snapshot.cluster, c.snapshot = c.clone(), nil
	}
}

// Freeze returns a function that encodes the current state. Each cluster is copied only when it next changes or is
// encoded, so that the publisher never waits for more than one.
func (t *Tracker) Freeze() (encode func() []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	frozen := *t.state
	clusters := make(map[string]*frozenCluster, len(frozen.Clusters))
	for name, tracked := range frozen.Clusters {
		if tracked.snapshot == nil {
			tracked.snapshot = &frozenCluster{tracked}
		}
		clusters[name] = tracked.snapshot
	}
	frozen.Arrivals = maps.Clone(frozen.Arrivals)
	frozen.Cursors = cloneValues(frozen.Cursors, (*Cursor).clone)
	frozen.Resolved = cloneRecords(frozen.Resolved)
	frozen.Removals = slices.Clone(frozen.Removals)
	frozen.Silences = slices.Clone(frozen.Silences)
	return sync.OnceValue(func() []byte {
		return frozen.encodeClusters(slices.Sorted(maps.Keys(clusters)), func(name string) *Cluster {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			copied := clusters[name]
			delete(clusters, name) // The copies of all clusters take as much memory as their records.
			copied.cluster.detachSnapshot()
			return copied.cluster
		})
	})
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
		tracked.buildIndexes(restored.names)
		restored.openCount += len(tracked.Open)
		restored.schedule.recordTime(tracked.findHighestStartTime())
	}
	for _, endpoint := range restored.Settings.ListEndpoints() {
		if cursor := restored.Cursors[endpoint.Key]; cursor != nil {
			cursor.isWebhook = endpoint.Webhook != nil
		}
	}
	restored.resolvedBytes = measureRecords(restored.Resolved)
	t.updateState(func(s *State) { *s = *restored })
	return nil
}
