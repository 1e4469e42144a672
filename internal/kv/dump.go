package kv

import (
	"bytes"
	"fmt"

	"github.com/to-harbor/plimsoll/internal/codec"
)

// Dump writes the entries whose keys have prefix.
func (s *Store) Dump(writer codec.StreamWriter, prefix Key) error {
	return writeEntries(writer, func(visit func(Entry) error) error { return s.Scan(prefix, prefix.PrefixEnd(), visit) })
}

// Load adds the entries that Dump wrote for prefix.
func (s *Store) Load(reader codec.StreamReader, prefix Key) error {
	for {
		record, err := reader.ReadRecord()
		if err != nil || len(record) == 0 {
			return err
		}
		decoder := codec.NewDecoder(record)
		entry := Entry{Key: decoder.ReadBytes(), Value: decoder.ReadBytes()}
		if err := decoder.Finish(); err != nil {
			return err
		}
		if !bytes.HasPrefix(entry.Key, prefix) {
			return fmt.Errorf("key %.100q does not have prefix %q", entry.Key, prefix)
		}
		if err := s.Write(entry); err != nil {
			return err
		}
	}
}

// writeEntries writes one record for each entry of scan, and then an empty record.
func writeEntries(writer codec.StreamWriter, scan func(visit func(Entry) error) error) error {
	var record []byte
	err := scan(func(entry Entry) error {
		record = codec.AppendBytes(codec.AppendBytes(record[:0], []byte(entry.Key)), entry.Value)
		return writer.WriteRecord(record)
	})
	if err != nil {
		return err
	}
	return writer.WriteRecord(nil)
}
