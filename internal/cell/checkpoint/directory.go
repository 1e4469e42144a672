package checkpoint

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

const (
	stagingSuffix = ".staging"
	// quickTableBytes is how much of the tables VerifyQuickly reads.
	quickTableBytes = 32 << 20
)

// Checkpoint is a durable checkpoint on the local disk.
type Checkpoint struct {
	// Sequence orders the checkpoints of one Directory.
	Sequence uint64
	Path     string
	Manifest
}

// Directory holds the checkpoints of a node. It is safe for concurrent use.
type Directory struct {
	disk vfs.FS
	path string

	mutex        sync.Mutex
	lastSequence uint64
	checkpoints  []*Checkpoint // oldest first
	damagedPaths []string      // kept until a newer checkpoint is durable and not partial
	unreadable   []unreadableFile
	// isDamageSuspected ends the trust in tables that VerifyQuickly does not read. Checkpoints share them.
	isDamageSuspected bool
	// stagedFiles is only appended to, or replaced.
	stagingPath string
	stagedFiles []File
}

// OpenDirectory reads the manifests under path and deletes unfinished checkpoints.
func OpenDirectory(disk vfs.FS, path string) (*Directory, error) {
	if err := platform.CreateDirectory(disk, path); err != nil {
		return nil, err
	}
	names, err := disk.List(path)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	directory := &Directory{disk: disk, path: path}
	for _, name := range names {
		if err := directory.loadEntry(name); err != nil {
			return nil, fmt.Errorf("open the checkpoints: %w", err)
		}
	}
	return directory, nil
}

func (d *Directory) loadEntry(name string) error {
	entryPath := d.disk.PathJoin(d.path, name)
	if strings.HasSuffix(name, stagingSuffix) {
		return d.disk.RemoveAll(entryPath)
	}
	sequence, err := strconv.ParseUint(name, 10, 64)
	if err != nil {
		return nil // The entry is not a checkpoint.
	}
	d.lastSequence = max(d.lastSequence, sequence)
	var manifest *Manifest
	manifestPath := d.disk.PathJoin(entryPath, manifestName)
	data, err := platform.ReadFile(d.disk, manifestPath)
	if err == nil {
		manifest, err = decodeManifest(data)
	}
	switch {
	case IsDamage(err):
		d.damagedPaths = append(d.damagedPaths, entryPath)
	case err != nil:
		return fmt.Errorf("read %s: %w", manifestPath, err)
	default:
		d.checkpoints = append(d.checkpoints, &Checkpoint{Sequence: sequence, Path: entryPath, Manifest: *manifest})
	}
	return nil
}

// List returns the checkpoints that are not known to be damaged, oldest first. It does no I/O.
func (d *Directory) List() []*Checkpoint {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.checkpoints)
}

// Newest returns the last checkpoint of List, or nil.
func (d *Directory) Newest() *Checkpoint {
	checkpoints := d.List()
	if len(checkpoints) == 0 {
		return nil
	}
	return checkpoints[len(checkpoints)-1]
}

// createStaging creates an empty staging directory. The caller passes it to install or deletes it.
func (d *Directory) createStaging() (string, error) {
	path := d.allocateStagingPath()
	return path, d.disk.MkdirAll(path, platform.DirectoryMode)
}

func (d *Directory) allocateStagingPath() string {
	_, path := d.allocatePath()
	return path + stagingSuffix
}

// listStagedFiles returns the staging directory of the last Writer, and the files of clusters that it has finished.
func (d *Directory) listStagedFiles() (stagingPath string, files []File) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.stagingPath, d.stagedFiles
}

func (d *Directory) setStagedFiles(stagingPath string, files []File) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stagingPath = stagingPath
	d.stagedFiles = files
}

func (d *Directory) allocatePath() (uint64, string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.lastSequence++
	return d.lastSequence, d.disk.PathJoin(d.path, fmt.Sprintf("%012d", d.lastSequence))
}

// install makes stagingPath, whose files match manifest, the newest checkpoint. isDurable has the paths of the links
// to files that are synced already. A full store has over a thousand, and each sync can flush the disk's cache.
func (d *Directory) install(stagingPath string, manifest *Manifest, isDurable map[string]bool) (*Checkpoint, error) {
	data, err := encodeManifest(manifest)
	if err != nil {
		return nil, err
	}
	if err := platform.WriteFile(d.disk, d.disk.PathJoin(stagingPath, manifestName), data); err != nil {
		return nil, err
	}
	_, err = walkTree(d.disk, stagingPath, "", func(relativePath string) error {
		if isDurable[relativePath] {
			return nil
		}
		return platform.SyncPath(d.disk, d.disk.PathJoin(stagingPath, relativePath))
	})
	if err != nil {
		return nil, err
	}
	installed := &Checkpoint{Manifest: *manifest}
	installed.Sequence, installed.Path = d.allocatePath()
	if err := d.disk.Rename(stagingPath, installed.Path); err != nil {
		return nil, err
	}
	if err := platform.SyncPath(d.disk, d.path); err != nil {
		return nil, err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.checkpoints = append(d.checkpoints, installed)
	return installed, nil
}

// Verify reads every file of target. If one is missing or has changed, it returns a DamageError and marks target as
// damaged. Any other error, such as a lack of file descriptors, says nothing about target.
func (d *Directory) Verify(target *Checkpoint) error { return d.VerifyFiles(target, target.Files) }

// VerifyQuickly is Verify in a time that does not grow with the retained history: beyond quickTableBytes it checks only
// the size of a table. Pebble verifies each block that it reads, so the caller can run Verify later. It reads all of a
// legacy checkpoint, and all of any from a sign of damage until a new checkpoint is durable.
func (d *Directory) VerifyQuickly(target *Checkpoint) error {
	return d.verifyQuickly(target, target.Files)
}

func (d *Directory) verifyQuickly(target *Checkpoint, files []File) error {
	d.mutex.Lock()
	readsAll := d.isDamageSuspected || target.IsLegacy()
	d.mutex.Unlock()
	var read []File
	var tableBytes int64
	for _, file := range files {
		if IsTable(file.Path) {
			tableBytes += file.Size
		}
		// Reading a file of the wrong size reports the damage.
		if readsAll || !IsTable(file.Path) || tableBytes <= quickTableBytes || file.verifySize(d.disk, target.Path) != nil {
			read = append(read, file)
		}
	}
	return d.VerifyFiles(target, read)
}

// VerifyFiles is Verify for some of target.Files.
func (d *Directory) VerifyFiles(target *Checkpoint, files []File) error {
	for _, file := range files {
		if err := d.copyVerified(io.Discard, target, file); err != nil {
			return err
		}
	}
	return nil
}

// ReadFile verifies one file of source, as Verify does, and then passes its contents to read.
func (d *Directory) ReadFile(source *Checkpoint, path string, read func(io.Reader) error) error {
	listed, found := source.FindFile(path)
	if !found {
		return &DamageError{Path: path, Cause: fs.ErrNotExist}
	}
	if err := d.copyVerified(io.Discard, source, listed); err != nil {
		return err
	}
	file, err := d.disk.Open(d.disk.PathJoin(source.Path, path), vfs.SequentialReadsOption)
	if err != nil {
		return err
	}
	defer file.Close()
	return read(bufio.NewReaderSize(file, bufferBytes))
}

func (d *Directory) copyVerified(output io.Writer, source *Checkpoint, file File) error {
	err := file.copyVerified(output, d.disk, source.Path)
	if errors.Is(err, ErrDamaged) {
		d.MarkDamaged(source)
		d.recordReadError(source, file, err)
	}
	return err
}

// MarkDamaged takes target out of List. Its files stay until Prune. It does no I/O.
func (d *Directory) MarkDamaged(target *Checkpoint) {
	if !d.Unlist(target) {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.damagedPaths = append(d.damagedPaths, target.Path)
	d.isDamageSuspected = true
}

// SuspectDamage makes VerifyQuickly read everything, as MarkDamaged does. It does no I/O.
func (d *Directory) SuspectDamage() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isDamageSuspected = true
}

// Unlist takes target out of List, ahead of Delete, and reports whether it was there. It does no I/O.
func (d *Directory) Unlist(target *Checkpoint) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	index := slices.Index(d.checkpoints, target)
	if index >= 0 {
		d.checkpoints = slices.Delete(d.checkpoints, index, index+1)
	}
	return index >= 0
}

// Prune deletes the expired checkpoints. Call it only after a good checkpoint became durable. Unless that is partial,
// it deletes the damaged ones too: until then they may have the only copy of some history.
func (d *Directory) Prune(expired []*Checkpoint) error {
	var paths []string
	for _, target := range expired {
		if d.Unlist(target) {
			paths = append(paths, target.Path)
		}
	}
	if newest := d.Newest(); newest == nil || !newest.IsPartial() {
		d.mutex.Lock()
		paths = append(paths, d.damagedPaths...)
		d.damagedPaths = nil
		d.isDamageSuspected = false
		d.mutex.Unlock()
	}
	var failures error
	for _, path := range paths {
		failures = errors.Join(failures, d.removeFiles(path))
	}
	return failures
}

// Delete deletes target alone.
func (d *Directory) Delete(target *Checkpoint) error {
	d.Unlist(target)
	d.mutex.Lock()
	d.damagedPaths = slices.DeleteFunc(d.damagedPaths, func(path string) bool { return path == target.Path })
	d.mutex.Unlock()
	return d.removeFiles(target.Path)
}

// removeFiles renames first, so that a crash leaves no checkpoint with missing files.
func (d *Directory) removeFiles(path string) error {
	return errors.Join(d.disk.Rename(path, path+stagingSuffix), d.disk.RemoveAll(path+stagingSuffix))
}
