package checkpoint

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

const clusterDirectoryPrefix = "clusters/"

// Manifest describes the contents of a checkpoint.
//
// Each cluster's file has a position of its own. The invariants:
//   - Cluster.Step is at most the cluster's published step in the same checkpoint, so a replay produces every result
//     that is not committed yet.
//   - A majority of the cell has verified Cluster.Step, so a copy skips no step that only one node has evaluated.
//   - Each entry of an action log up to its index in Positions is in the file of every cluster that it concerns, or
//     in that log's file of carried input.
type Manifest struct {
	CreatedAt time.Time
	// Positions holds the entry of each Raft group after which the log continues the checkpoint.
	Positions replica.Positions
	Volume    Volume
	// Files is sorted by path, and Clusters by name. Neither holds for a legacy checkpoint.
	Files    []File
	Clusters []Cluster

	// legacyEncoding is the stored form of a manifest that an earlier release wrote, and otherwise nil.
	legacyEncoding []byte
}

// Volume measures the input of a cell since it formed, duplicates and heartbeats included.
type Volume struct {
	ActionCount int64
	// LogBytes includes the control log.
	LogBytes int64
}

// File is one file of a checkpoint.
type File struct {
	// Path is relative to the checkpoint and separated by slashes.
	Path string `json:"path"`
	Size int64  `json:"size"`
	// Checksum is the 64-bit XXH3 hash of the contents.
	Checksum uint64 `json:"checksum"`
}

func compareFiles(a, b File) int { return cmp.Compare(a.Path, b.Path) }

// Cluster locates the file of one cluster in its action log.
type Cluster struct {
	// Name has no epoch suffix.
	Name  string
	Group int
	// Step and AddedIndex are those of the file.
	Step, AddedIndex uint64
	// CoveredIndex is at least AddedIndex. No entry between the two concerns the cluster.
	CoveredIndex uint64
	// Packed is the zero value unless the cluster's file is part of a pack.
	Packed PackedFile
}

// GetPath returns the path of the file that holds the cluster, which can be a pack.
func (c *Cluster) GetPath() string {
	if c.IsPacked() {
		return c.Packed.Path
	}
	return GetClusterPath(c.Name)
}

// IsPacked reports whether Packed is set.
func (c *Cluster) IsPacked() bool { return c.Packed.Path != "" }

// GetClusterPath returns the path of the file of the cluster name.
func GetClusterPath(name string) string { return clusterDirectoryPrefix + name + ".state" }

// isClusterFile is true for a pack too.
func isClusterFile(path string) bool { return strings.HasPrefix(path, clusterDirectoryPrefix) }

// IsLegacy reports whether an earlier release wrote the checkpoint. Only package migrate can read its files.
func (m *Manifest) IsLegacy() bool { return m.legacyEncoding != nil }

// FindFile returns the file with that path, in a checkpoint that is not legacy.
func (m *Manifest) FindFile(path string) (File, bool) {
	index, found := slices.BinarySearchFunc(m.Files, path, func(file File, path string) int { return cmp.Compare(file.Path, path) })
	if !found {
		return File{}, false
	}
	return m.Files[index], true
}

// FindCluster returns the cluster name.
func (m *Manifest) FindCluster(name string) (Cluster, bool) {
	index, found := slices.BinarySearchFunc(m.Clusters, name, func(listed Cluster, name string) int { return cmp.Compare(listed.Name, name) })
	if !found {
		return Cluster{}, false
	}
	return m.Clusters[index], true
}

// GetClusterSize returns the size of the file of listed, which is an element of Clusters.
func (m *Manifest) GetClusterSize(listed Cluster) int64 {
	if listed.IsPacked() {
		return listed.Packed.Size
	}
	file, _ := m.FindFile(GetClusterPath(listed.Name))
	return file.Size
}

// Covers reports whether the checkpoint includes every log entry up to indexes.
func (m *Manifest) Covers(indexes []uint64) bool {
	for group, index := range indexes {
		if group >= len(m.Positions.Groups) || m.Positions.Groups[group].Index < index {
			return false
		}
	}
	return true
}

// ListIndexes returns the index of each of Positions.Groups.
func (m *Manifest) ListIndexes() []uint64 {
	indexes := make([]uint64, len(m.Positions.Groups))
	for group, position := range m.Positions.Groups {
		indexes[group] = position.Index
	}
	return indexes
}

// CountBytes returns the size of all files, and of those that the next checkpoint may have to write again.
func (m *Manifest) CountBytes() (total, unshared int64) {
	for _, file := range m.Files {
		total += file.Size
		if !IsTable(file.Path) {
			unshared += file.Size
		}
	}
	return total, unshared
}

// CountSteps returns the sum of the steps of all clusters' files.
func (m *Manifest) CountSteps() (count uint64) {
	for _, listed := range m.Clusters {
		count += listed.Step
	}
	return count
}

// CountDirectoryBytes returns the size of the files in the directory name.
func (m *Manifest) CountDirectoryBytes(name string) (total int64) {
	for _, file := range m.Files {
		if strings.HasPrefix(file.Path, name+"/") {
			total += file.Size
		}
	}
	return total
}

// countBytesNotIn returns the size of the files that are not shared with successor. A compaction between the two
// checkpoints leaves the older one as the only holder of the replaced tables.
func (m *Manifest) countBytesNotIn(successor *Manifest) (size int64) {
	isShared := map[File]bool{}
	for _, file := range successor.Files {
		isShared[file] = IsTable(file.Path) || isClusterFile(file.Path)
	}
	for _, file := range m.Files {
		if !isShared[file] {
			size += file.Size
		}
	}
	return size
}
