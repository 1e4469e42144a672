package checkpoint

import (
	"cmp"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/platform"
)

// listExcerptedStores returns the directories of the stores that have an excerpt.
func (m *Manifest) listExcerptedStores() (stores []string) {
	for _, file := range m.Files {
		if store, name, _ := strings.Cut(file.Path, "/"); name == kv.ExcerptFileName {
			stores = append(stores, store)
		}
	}
	return stores
}

// HasExcerpts reports whether a peer can start from the checkpoint without copying its stores' sealed entries.
func (m *Manifest) HasExcerpts() bool { return len(m.listExcerptedStores()) > 0 }

// IsPartial reports whether a store of the checkpoint may lack sealed entries.
func (m *Manifest) IsPartial() bool {
	return slices.ContainsFunc(m.Files, func(file File) bool { return path.Base(file.Path) == kv.MissingFileName }) ||
		slices.ContainsFunc(m.listExcerptedStores(), func(store string) bool { return !m.hasBackend(store) })
}

func (m *Manifest) hasBackend(store string) bool {
	_, found := m.FindFile(path.Join(store, kv.SealedFileName))
	return found
}

// isLocalFile reports whether filePath is in one of stores, and of no use beside that store's excerpt.
func isLocalFile(stores []string, filePath string) bool {
	store, name, _ := strings.Cut(filePath, "/")
	return slices.Contains(stores, store) && kv.IsLocalFile(name)
}

// listCopiedFiles returns the files that a peer copies.
func (m *Manifest) listCopiedFiles() []File {
	stores := m.listExcerptedStores()
	return slices.DeleteFunc(slices.Clone(m.Files), func(file File) bool { return isLocalFile(stores, file.Path) })
}

// CountCopiedBytes returns the size of the files that a peer copies.
func (m *Manifest) CountCopiedBytes() (total int64) {
	for _, file := range m.listCopiedFiles() {
		total += file.Size
	}
	return total
}

// listStores returns the directories of the stores that say which of their entries are sealed.
func (m *Manifest) listStores() []string {
	stores := m.listExcerptedStores()
	for _, file := range m.Files {
		if store, name, _ := strings.Cut(file.Path, "/"); name == kv.SealedFileName {
			stores = append(stores, store)
		}
	}
	return stores
}

// linkPrevious links the local files of the newest checkpoint's stores into stagingPath, and returns them with their
// new paths. Sealed entries that this node has are thus not copied again. It links nothing if that checkpoint is damaged.
func (d *Directory) linkPrevious(stagingPath string) ([]File, error) {
	previous := d.Newest()
	if previous == nil {
		return nil, nil
	}
	stores := previous.listStores()
	files := slices.DeleteFunc(slices.Clone(previous.Files), func(file File) bool { return !isLocalFile(stores, file.Path) })
	if err := d.verifyQuickly(previous, files); errors.Is(err, ErrDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for index, file := range files {
		store, name, _ := strings.Cut(file.Path, "/")
		files[index].Path = path.Join(store, kv.GetPreviousPath(name))
		source, target := d.disk.PathJoin(previous.Path, file.Path), d.disk.PathJoin(stagingPath, files[index].Path)
		if err := cmp.Or(d.disk.MkdirAll(d.disk.PathDir(target), platform.DirectoryMode), d.disk.Link(source, target)); err != nil {
			return nil, err
		}
	}
	return files, nil
}

// installDownloaded installs stagingPath, which has the copied files of offered, and previousFiles from linkPrevious.
func (d *Directory) installDownloaded(stagingPath string, offered *Manifest, previousFiles []File) (*Checkpoint, error) {
	combined, stores := *offered, offered.listExcerptedStores()
	combined.Files = offered.listCopiedFiles()
	isDurable := map[string]bool{}
	for _, file := range previousFiles {
		if isLocalFile(stores, file.Path) {
			combined.Files = append(combined.Files, file)
			isDurable[file.Path] = true
		} else if err := d.disk.Remove(d.disk.PathJoin(stagingPath, file.Path)); err != nil {
			return nil, err
		}
	}
	if !combined.IsLegacy() {
		slices.SortFunc(combined.Files, compareFiles)
	}
	return d.install(stagingPath, &combined, isDurable)
}
