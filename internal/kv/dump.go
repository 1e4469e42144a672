package kv

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/internal/codec"
)

// Dump writes the entries whose keys have one of prefixes.
func (s *Store) Dump(writer codec.StreamWriter, prefixes ...Key) error {
	return writeEntries(writer, func(visit func(Entry) error) error {
		for _, prefix := range prefixes {
			if err := s.Scan(prefix, prefix.PrefixEnd(), visit); err != nil {
				return err
			}
		}
		return nil
	})
}

// Load adds the entries that Dump wrote for prefixes, and returns their size.
func (s *Store) Load(reader codec.StreamReader, prefixes ...Key) (size int64, err error) {
	for {
		record, err := reader.ReadRecord()
		if err != nil || len(record) == 0 {
			return size, err
		}
		size += int64(len(record))
		decoder := codec.NewDecoder(record)
		entry := Entry{Key: decoder.ReadBytes(), Value: decoder.ReadBytes()}
		if err := decoder.Finish(); err != nil {
			return 0, err
		}
		if !slices.ContainsFunc(prefixes, func(prefix Key) bool { return bytes.HasPrefix(entry.Key, prefix) }) {
			return 0, fmt.Errorf("key %.100q has none of the prefixes %q", entry.Key, prefixes)
		}
		if err := s.Write(entry); err != nil {
			return 0, err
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
