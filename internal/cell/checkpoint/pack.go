package checkpoint

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/zeebo/xxh3"
)

const packSuffix = ".pack"

// PackedFile is a part of a pack, which is the files of several small clusters in sequence. A file of its own would cost
// each of them a sync, and a link in every later checkpoint (journal/many-clusters.md).
type PackedFile struct {
	// Path is that of the pack.
	Path         string
	Offset, Size int64
	// Checksum is the 64-bit XXH3 hash of the part.
	Checksum uint64
}

func isPack(path string) bool { return strings.HasSuffix(path, packSuffix) }

// WritePack adds a pack of parts, and returns where each is. id must differ from that of every pack that the checkpoint
// links. After an error the caller must call Discard.
func (w *Writer) WritePack(id uint64, parts []io.WriterTo) (packed []PackedFile, err error) {
	path := fmt.Sprintf("%s%016x%s", clusterDirectoryPrefix, id, packSuffix)
	_, err = w.WriteFile(path, func(pack io.Writer) error {
		output := &hashingWriter{output: pack, hasher: xxh3.New()}
		for _, part := range parts {
			offset := output.size
			output.hasher.Reset()
			if _, err := part.WriteTo(output); err != nil {
				return err
			}
			packed = append(packed, PackedFile{Path: path, Offset: offset, Size: output.size - offset, Checksum: output.hasher.Sum64()})
		}
		return nil
	})
	return packed, err
}

// ReadCluster is ReadFile for the file of listed, which is an element of source.Clusters. Of a pack it reads only that part.
func (d *Directory) ReadCluster(source *Checkpoint, listed Cluster, read func(io.Reader) error) error {
	if !listed.IsPacked() {
		return d.ReadFile(source, listed.GetPath(), read)
	}
	data, err := d.readPacked(source, listed.Packed)
	if err != nil {
		// Verifying the whole pack tells damage from a transient error, and records it.
		pack, _ := source.FindFile(listed.Packed.Path)
		return cmp.Or(d.copyVerified(io.Discard, source, pack), fmt.Errorf("read cluster %s from %s: %w", listed.Name, pack.Path, err))
	}
	return read(bytes.NewReader(data))
}

func (d *Directory) readPacked(source *Checkpoint, packed PackedFile) ([]byte, error) {
	pack, err := d.disk.Open(d.disk.PathJoin(source.Path, packed.Path))
	if err != nil {
		return nil, err
	}
	defer pack.Close()
	data := make([]byte, packed.Size)
	if _, err := io.ReadFull(io.NewSectionReader(pack, packed.Offset, packed.Size), data); err != nil {
		return nil, err
	}
	return data, File{Path: packed.Path, Checksum: packed.Checksum}.verifyChecksum(xxh3.Hash(data))
}

// ListSparsePacks returns the paths of the packs of which the clusters use less than half.
func (m *Manifest) ListSparsePacks() map[string]bool {
	usedBytes := map[string]int64{}
	for index := range m.Clusters {
		if listed := &m.Clusters[index]; listed.IsPacked() {
			usedBytes[listed.Packed.Path] += listed.Packed.Size
		}
	}
	isSparse := map[string]bool{}
	for path, byteCount := range usedBytes {
		if pack, _ := m.FindFile(path); 2*byteCount < pack.Size {
			isSparse[path] = true
		}
	}
	return isSparse
}

func (m *Manifest) validatePacked(listed Cluster) error {
	if !listed.IsPacked() {
		return nil
	}
	part := listed.Packed
	if pack, found := m.FindFile(part.Path); !found || part.Offset < 0 || part.Size < 0 || part.Offset > pack.Size-part.Size {
		return fmt.Errorf("it lists cluster %q with %d bytes at offset %d of %q, which has no such part", listed.Name, part.Size, part.Offset, part.Path)
	}
	return nil
}
