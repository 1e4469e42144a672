package kube

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/source/kube/recording"
)

const segmentFileSuffix = ".recording"

// segmentHeader describes a segment, and is the header of its file.
type segmentHeader struct {
	Identity string `json:"identity"`
	// KindNames has each kind that was readable when it was recorded. Another mapping can have further ones.
	KindNames []string `json:"kinds"`
	// OwnCounters and FeatureVersion let a restarted agent go on recording before the cell has answered.
	OwnCounters    []config.OwnCounter `json:"own_counters,omitempty"`
	FeatureVersion feature.Version     `json:"feature_version"`
}

// newSegment returns an empty segment of c, with a file if the source has a directory that accepts one.
func (r *recorder) newSegment(c *connection, startRevision int64) recordedSegment {
	added := recordedSegment{Segment: recording.NewSegment(startRevision), segmentHeader: segmentHeader{
		Identity: c.scope.Identity, OwnCounters: c.Options.OwnCounters, FeatureVersion: c.Options.FeatureVersion,
	}}
	for _, kind := range c.listReadableKinds() {
		added.KindNames = append(added.KindNames, kind.String())
	}
	if r.source.RecordingDirectory != "" {
		added.path = filepath.Join(r.source.RecordingDirectory, strconv.FormatInt(startRevision, 10)+segmentFileSuffix)
		header, _ := json.Marshal(added.segmentHeader) // It has only values that JSON can encode.
		if err := added.CreateFile(added.path, header); err != nil {
			slog.Warn("the recording is only in memory", "error", err)
		}
	}
	return added
}

// loadFiles adds the segments that an earlier process has recorded.
func (r *recorder) loadFiles() {
	if r.source.RecordingDirectory == "" {
		return
	}
	entries, err := os.ReadDir(r.source.RecordingDirectory)
	if err != nil {
		slog.Warn("cannot list the recording", "error", err)
	}
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), segmentFileSuffix) {
			continue
		}
		loaded := recordedSegment{path: filepath.Join(r.source.RecordingDirectory, entry.Name())}
		var header []byte
		if loaded.Segment, header, err = recording.ReadFile(loaded.path); err == nil {
			err = json.Unmarshal(header, &loaded.segmentHeader)
		}
		if err != nil {
			slog.Warn("ignoring a part of the recording", "path", loaded.path, "error", err)
		} else {
			r.segments = append(r.segments, loaded)
		}
	}
	slices.SortFunc(r.segments, func(a, b recordedSegment) int {
		first, _ := a.GetRange()
		second, _ := b.GetRange()
		return cmp.Compare(first, second)
	})
}

func (s recordedSegment) removeFile() {
	if s.path == "" {
		return
	}
	if err := os.Remove(s.path); err != nil && !os.IsNotExist(err) {
		slog.Warn("cannot remove a part of the recording", "error", err)
	}
}
