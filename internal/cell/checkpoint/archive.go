package checkpoint

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
)

const (
	archiveFileMode  = 0o600
	maxManifestBytes = 64 << 20
)

// WriteArchive writes source to output as a tar archive that starts with the manifest.
func (d *Directory) WriteArchive(output io.Writer, source *Checkpoint) error {
	manifest, err := encodeManifest(&source.Manifest)
	if err != nil {
		return err
	}
	archive := tar.NewWriter(output)
	writeHeader := func(name string, size int64) error {
		return archive.WriteHeader(&tar.Header{Name: name, Size: size, Mode: archiveFileMode, ModTime: source.CreatedAt})
	}
	if err := writeHeader(manifestName, int64(len(manifest))); err != nil {
		return err
	}
	if _, err := archive.Write(manifest); err != nil {
		return err
	}
	for _, file := range source.Files {
		if err := writeHeader(file.Path, file.Size); err != nil {
			return err
		}
		if err := d.copyVerified(archive, source, file); err != nil {
			return err
		}
	}
	return archive.Close()
}

// RestoreArchive verifies the archive in input and makes it the newest checkpoint, unless check refuses the staged files.
func (d *Directory) RestoreArchive(input io.Reader, check func(staged *Checkpoint) error) (*Checkpoint, error) {
	stagingPath, err := d.createStaging()
	if err != nil {
		return nil, err
	}
	manifest, err := readArchive(input, func(file File, contents io.Reader) error {
		writer, err := createVerifyingWriter(d.disk, stagingPath, file)
		if err != nil {
			return err
		}
		_, err = io.Copy(writer, contents)
		return cmp.Or(err, writer.Close())
	})
	if err == nil {
		err = check(&Checkpoint{Path: stagingPath, Manifest: *manifest})
	}
	if err != nil {
		return nil, errors.Join(err, d.disk.RemoveAll(stagingPath))
	}
	return d.install(stagingPath, manifest, nil)
}

// VerifyArchive checks that input is a complete archive whose files match their checksums.
func VerifyArchive(input io.Reader) (*Manifest, error) {
	return readArchive(input, func(file File, contents io.Reader) error {
		checksum, err := copyAndHash(io.Discard, contents)
		if err != nil {
			return err
		}
		return file.verifyChecksum(checksum)
	})
}

func readArchive(input io.Reader, readFile func(File, io.Reader) error) (*Manifest, error) {
	archive := tar.NewReader(input)
	if header, err := archive.Next(); err != nil || header.Name != manifestName || header.Size > maxManifestBytes {
		return nil, fmt.Errorf("not a Plimsoll backup: expected a tar archive that starts with %s", manifestName)
	}
	data, err := io.ReadAll(archive)
	if err != nil {
		return nil, err
	}
	manifest, err := decodeManifest(data)
	if err != nil {
		return nil, err
	}
	for _, file := range manifest.Files {
		if _, err = archive.Next(); err == nil {
			err = readFile(file, archive)
		}
		if err != nil {
			return nil, fmt.Errorf("read %q from the backup: %w", file.Path, err)
		}
	}
	return manifest, nil
}

// EncodeManifest returns the stored form of manifest.
func EncodeManifest(manifest *Manifest) ([]byte, error) { return encodeManifest(manifest) }

// DecodeManifest is the inverse of EncodeManifest.
func DecodeManifest(data []byte) (*Manifest, error) { return decodeManifest(data) }
