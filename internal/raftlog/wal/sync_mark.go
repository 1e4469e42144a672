package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

const (
	syncMarkName  = "SYNCED"
	syncMarkBytes = 12
)

// SetOnlyCopy says whether no peer has this log's entries. Each sync then also syncs the record count to a file of its
// own, by which Open tells a damaged end of the log from a torn write.
func (l *Log) SetOnlyCopy(isOnlyCopy bool) { l.isOnlyCopy = isOnlyCopy }

// syncMark is that file. After Open only the writing worker uses it.
type syncMark struct {
	disk      vfs.FS
	directory string
	file      vfs.File
	mayExist  bool
}

func (m *syncMark) getPath() string { return m.disk.PathJoin(m.directory, syncMarkName) }

func encodeSyncMark(recordCount uint64) []byte {
	encoded := binary.LittleEndian.AppendUint64(nil, recordCount)
	return binary.LittleEndian.AppendUint32(encoded, computeChecksum(encoded))
}

// checkSyncMark sets l.damage if more records were synced than Open has read. An invalid mark is a torn write.
func (l *Log) checkSyncMark() error {
	stored, err := platform.ReadFile(l.disk, l.mark.getPath())
	l.mark.mayExist = !errors.Is(err, fs.ErrNotExist)
	if !l.mark.mayExist {
		return nil
	}
	if err != nil || len(stored) != syncMarkBytes {
		return err
	}
	if count := binary.LittleEndian.Uint64(stored); bytes.Equal(stored, encodeSyncMark(count)) && count > l.recordCount && l.damage == nil {
		l.damage = fmt.Errorf("%s ends after %d records, but %d were synced", l.options.Directory, l.recordCount, count)
	}
	return nil
}

// writeCount removes the file after an error, because the retry of the frame can take its records back.
func (m *syncMark) writeCount(recordCount uint64) (err error) {
	if m.file == nil {
		m.mayExist = true
		file, err := m.disk.OpenReadWrite(m.getPath(), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := platform.SyncPath(m.disk, m.directory); err != nil {
			return errors.Join(err, file.Close())
		}
		m.file = file
	}
	if _, err = m.file.WriteAt(encodeSyncMark(recordCount), 0); err == nil {
		err = m.file.SyncData()
	}
	if err != nil {
		return errors.Join(err, m.removeFile())
	}
	return nil
}

func (m *syncMark) removeFile() error {
	if !m.mayExist {
		return nil
	}
	_ = m.closeFile() // Its content is given up.
	if err := m.disk.Remove(m.getPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := platform.SyncPath(m.disk, m.directory)
	m.mayExist = err != nil
	return err
}

func (m *syncMark) closeFile() error {
	file := m.file
	m.file = nil
	if file == nil {
		return nil
	}
	return file.Close()
}
