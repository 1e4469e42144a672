package simulated

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"path"
	"slices"

	"github.com/zeebo/xxh3"
)

const sectorBytes = 512

// inode is a file or a directory. It keeps its operations, from which a crash computes what survives.
type inode struct {
	data []byte
	// entries is nil for a file.
	entries    map[string]*inode
	operations []*operation
}

// operation is a sync, the new content of a file, or an atomic change of directory entries, where nil removes one.
type operation struct {
	isSync   bool
	data     []byte
	entries  map[string]*inode
	isUndone bool
}

func newDirectory() *inode { return &inode{entries: map[string]*inode{}} }

func (n *inode) isDirectory() bool { return n.entries != nil }

func (n *inode) apply(o *operation) {
	n.operations = append(n.operations, o)
	if !o.isSync {
		n.data = o.data
		maps.Copy(n.entries, o.entries)
		maps.DeleteFunc(n.entries, func(_ string, child *inode) bool { return child == nil })
	}
}

// treeCopier copies a tree without its undone operations.
type treeCopier struct {
	// copies preserves hard links.
	copies      map[*inode]*inode
	isPowerLoss bool
	seed        uint64
}

// copyTree returns a copy of the file system. With powerLoss, that decides which unsynced operations survive.
func (f *fileSystem) copyTree(powerLoss *rand.Rand) *inode {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	copier := treeCopier{copies: map[*inode]*inode{nil: nil}}
	if powerLoss != nil {
		copier.isPowerLoss, copier.seed = true, powerLoss.Uint64()
	}
	return copier.copyInode(f.root, "")
}

func (c treeCopier) copyInode(source *inode, name string) *inode {
	if target, exists := c.copies[source]; exists {
		return target
	}
	synced, unsynced := source.splitOperations()
	if c.isPowerLoss {
		// A generator for each path keeps the outcome independent of the order of traversal.
		unsynced = drawSurvivors(synced, unsynced, rand.New(rand.NewPCG(c.seed, xxh3.HashString(name))))
	}
	target := &inode{}
	if source.isDirectory() {
		target = newDirectory()
	}
	c.copies[source] = target
	for _, o := range append([]*operation{synced, {isSync: true}}, unsynced...) {
		copied := &operation{isSync: o.isSync, data: slices.Clip(o.data), entries: maps.Clone(o.entries)}
		for _, childName := range slices.Sorted(maps.Keys(o.entries)) {
			copied.entries[childName] = c.copyInode(o.entries[childName], path.Join(name, childName))
		}
		target.apply(copied)
	}
	return target
}

// splitOperations returns one operation that has the synced state, and the operations since.
func (n *inode) splitOperations() (*operation, []*operation) {
	synced := newDirectory()
	var unsynced []*operation
	for _, o := range n.operations {
		switch {
		case o.isUndone:
		case o.isSync:
			for _, earlier := range unsynced {
				synced.apply(earlier)
			}
			unsynced = unsynced[:0]
		default:
			unsynced = append(unsynced, o)
		}
	}
	return &operation{data: synced.data, entries: synced.entries}, unsynced
}

// drawSurvivors returns a synced prefix of unsynced. A file's last write may be cut short, or lack a sector. Of the
// sectors that it overwrites, any subset may survive.
func drawSurvivors(synced *operation, unsynced []*operation, random *rand.Rand) []*operation {
	survivors := slices.Clone(unsynced[:random.IntN(len(unsynced)+1)])
	if len(survivors) > 0 && len(survivors[len(survivors)-1].data) > len(synced.data) {
		data := bytes.Clone(survivors[len(survivors)-1].data)
		offset := len(synced.data) + random.IntN(len(data)-len(synced.data))
		switch random.IntN(3) {
		case 0:
			data = data[:offset]
		case 1:
			clear(data[offset:min(offset+sectorBytes, len(data))])
		}
		survivors = append(survivors, &operation{data: data})
	}
	if len(survivors) > 0 {
		last := survivors[len(survivors)-1].data
		if overlap := min(len(last), len(synced.data)); !bytes.Equal(last[:overlap], synced.data[:overlap]) {
			survivors = append(survivors, &operation{data: revertRandomSectors(last, synced.data[:overlap], random)})
		}
	}
	return append(survivors, &operation{isSync: true})
}

func revertRandomSectors(written, synced []byte, random *rand.Rand) []byte {
	torn := bytes.Clone(written)
	for offset := 0; offset < len(synced); offset += sectorBytes {
		if random.IntN(2) == 0 {
			copy(torn[offset:], synced[offset:min(offset+sectorBytes, len(synced))])
		}
	}
	return torn
}

func (f *fileSystem) flipBit(directory string, random *rand.Rand) string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	paths := f.listFiles(directory)
	if len(paths) == 0 {
		return ""
	}
	name := paths[random.IntN(len(paths))]
	n := f.findInode(name)
	data := bytes.Clone(n.data)
	// Trailing zeros are padding, in which a flipped bit would damage nothing.
	data[random.IntN(max(1, len(bytes.TrimRight(data, "\x00"))))] ^= 1 << random.IntN(8)
	n.apply(&operation{data: data})
	n.apply(&operation{isSync: true})
	return name
}

// listFiles returns the paths of the non-empty files at or below name, in order.
func (f *fileSystem) listFiles(name string) []string {
	n := f.findInode(name)
	if n == nil {
		return nil
	}
	if len(n.data) > 0 {
		return []string{name}
	}
	var paths []string
	for _, childName := range slices.Sorted(maps.Keys(n.entries)) {
		paths = append(paths, f.listFiles(path.Join(name, childName))...)
	}
	return paths
}
