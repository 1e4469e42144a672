package checkpoint

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/cell/checkpoint/checkpointpb"
	legacymanifest "github.com/to-harbor/plimsoll/internal/migrate/legacy/manifest"
)

const (
	manifestName    = "MANIFEST"
	manifestMagic   = "PLCK"
	manifestVersion = 2
	// packedManifestVersion keeps a release that cannot read packs from taking the checkpoint for damaged.
	packedManifestVersion = 3
	manifestHeaderBytes   = 16 // magic, checksum, version
)

func encodeManifest(manifest *Manifest) ([]byte, error) {
	if manifest.IsLegacy() {
		return manifest.legacyEncoding, nil
	}
	positions, err := json.Marshal(manifest.Positions)
	if err != nil {
		return nil, err
	}
	message := &checkpointpb.Manifest{
		CreatedAt: manifest.CreatedAt.UnixMicro(), Positions: positions,
		ActionCount: manifest.Volume.ActionCount, LogBytes: manifest.Volume.LogBytes,
	}
	for _, file := range manifest.Files {
		message.Files = append(message.Files, &checkpointpb.File{Path: file.Path, Size: file.Size, Checksum: file.Checksum})
	}
	version := uint32(manifestVersion)
	for _, c := range manifest.Clusters {
		message.Clusters = append(message.Clusters, &checkpointpb.Cluster{
			Name: c.Name, Group: uint32(c.Group), Step: c.Step, AddedIndex: c.AddedIndex, CoveredIndex: c.CoveredIndex,
			PackPath: c.Packed.Path, PackOffset: c.Packed.Offset, PackSize: c.Packed.Size, PackChecksum: c.Packed.Checksum,
		})
		if c.IsPacked() {
			version = packedManifestVersion
		}
	}
	body, err := proto.MarshalOptions{}.MarshalAppend(binary.LittleEndian.AppendUint32(nil, version), message)
	return append(binary.LittleEndian.AppendUint64([]byte(manifestMagic), xxh3.Hash(body)), body...), err
}

func decodeManifest(data []byte) (*Manifest, error) {
	if len(data) < manifestHeaderBytes || string(data[:4]) != manifestMagic ||
		binary.LittleEndian.Uint64(data[4:]) != xxh3.Hash(data[12:]) {
		return nil, &DamageError{Path: manifestName, Cause: errors.New("checksum mismatch")}
	}
	manifest := new(Manifest)
	var err error
	switch version := binary.LittleEndian.Uint32(data[12:]); version {
	case manifestVersion, packedManifestVersion:
		err = manifest.decodeBody(data[manifestHeaderBytes:])
	case legacymanifest.FormatVersion:
		manifest.legacyEncoding = slices.Clone(data)
		err = manifest.decodeLegacyBody(data[manifestHeaderBytes:])
	default:
		return nil, codec.NewVersionError("checkpoint manifest", version, packedManifestVersion)
	}
	if err := cmp.Or(err, manifest.validate()); err != nil {
		return nil, &DamageError{Path: manifestName, Cause: err}
	}
	return manifest, nil
}

func (m *Manifest) decodeBody(body []byte) error {
	var message checkpointpb.Manifest
	if err := proto.Unmarshal(body, &message); err != nil {
		return err
	}
	m.CreatedAt = time.UnixMicro(message.CreatedAt).UTC()
	m.Volume = Volume{ActionCount: message.ActionCount, LogBytes: message.LogBytes}
	for _, file := range message.Files {
		m.Files = append(m.Files, File{Path: file.Path, Size: file.Size, Checksum: file.Checksum})
	}
	for _, c := range message.Clusters {
		m.Clusters = append(m.Clusters, Cluster{
			Name: c.Name, Group: int(c.Group), Step: c.Step, AddedIndex: c.AddedIndex, CoveredIndex: c.CoveredIndex,
			Packed: PackedFile{Path: c.PackPath, Offset: c.PackOffset, Size: c.PackSize, Checksum: c.PackChecksum},
		})
	}
	return json.Unmarshal(message.Positions, &m.Positions)
}

func (m *Manifest) decodeLegacyBody(body []byte) error {
	decoded, err := legacymanifest.Decode(body)
	if err != nil {
		return err
	}
	m.CreatedAt = decoded.CreatedAt
	m.Volume = Volume(decoded.Volume)
	for _, file := range decoded.Files {
		m.Files = append(m.Files, File(file))
	}
	return json.Unmarshal(decoded.Positions, &m.Positions)
}

func (m *Manifest) validate() error {
	if len(m.Positions.Groups) == 0 {
		return errors.New("it has no log position")
	}
	for _, listed := range m.Clusters {
		if listed.Group < 1 || listed.Group >= len(m.Positions.Groups) {
			return fmt.Errorf("it lists cluster %q in group %d of %d", listed.Name, listed.Group, len(m.Positions.Groups))
		}
		if err := m.validatePacked(listed); err != nil {
			return err
		}
	}
	return validateFiles(m.Files)
}

func validateFiles(files []File) error {
	for _, file := range files {
		if !fs.ValidPath(file.Path) || file.Size < 0 {
			return fmt.Errorf("it lists file %q with size %d", file.Path, file.Size)
		}
	}
	return nil
}
