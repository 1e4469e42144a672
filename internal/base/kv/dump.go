package kv

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/internal/base/codec"
)

// Dump writes the entries whose keys have one of prefixes.
func (s *Store) Dump(writer codec.StreamWriter, prefixes ...Key) error {
	var spans []Span
	for _, prefix := range prefixes {
		spans = append(spans, NewPrefixSpan(prefix))
	}
	return s.DumpSpans(writer, spans...)
}

// DumpSpans is Dump for the entries in spans, each of which has an End.
func (s *Store) DumpSpans(writer codec.StreamWriter, spans ...Span) error {
	return writeEntries(writer, func(visit func(Entry) error) error {
		for _, span := range spans {
			if err := s.Scan(span.Start, span.End, visit); err != nil {
				return err
			}
		}
		return nil
	})
}

// Load adds the entries that Dump wrote for prefixes, and returns their size.
func (s *Store) Load(reader codec.StreamReader, prefixes ...Key) (size int64, err error) {
	var page []Entry
	err = ReadEntries(reader, func(entry Entry) error {
		if !slices.ContainsFunc(prefixes, func(prefix Key) bool { return bytes.HasPrefix(entry.Key, prefix) }) {
			return fmt.Errorf("key %.100q has none of the prefixes %q", entry.Key, prefixes)
		}
		size += int64(len(entry.Key) + len(entry.Value))
		page = append(page, entry)
		if len(page) < pageEntryCount && len(entry.Value) < pageBytes/pageEntryCount {
			return nil
		}
		full := page
		page = nil
		return s.Write(full...)
	})
	if err != nil {
		return size, err
	}
	return size, s.Write(page...)
}

// ReadEntries passes visit the entries that one call of Dump wrote.
func ReadEntries(reader codec.StreamReader, visit func(Entry) error) error {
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
		if err := visit(entry); err != nil {
			return err
		}
	}
}

// WriteEntries writes the entries of scan as DumpSpans does.
func WriteEntries(writer codec.StreamWriter, scan func(visit func(Entry) error) error) error {
	return writeEntries(writer, scan)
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
