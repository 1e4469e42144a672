// Package ledgerv2 reads the ledger checkpoints of release 0.1.0, whose format has version 2.
//
// It converts them record by record to the current format. docs/internals/formats/ledger.md lists the differences.
package ledgerv2

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/format"
)

// The tags of version 2.
const (
	tagEnd = iota + 1
	tagLedger
	tagDefinitions
	tagClaim
	tagPod
	tagPool
	tagDevice
	tagCounter
	tagEntry
	tagReportedNamespace
	tagForeignWrite
	tagForeignObject
	tagPlacement
	tagListing
	tagListedClaim
)

// adminState is the state of an admin entry.
const adminState = 3

// Load is ledger.Load for a checkpoint of release 0.1.0. It reads no byte after it. That format has no conditions, so
// they are those of Ledger.ResetConditions under the default configuration.
func Load(input io.Reader, cluster string, options ledger.Options) (*ledger.Ledger, error) {
	reader, writer := io.Pipe()
	converted := make(chan struct{})
	go func() {
		defer close(converted)
		writer.CloseWithError(convert(writer, input))
	}()
	loaded, err := ledger.Load(reader, cluster, options)
	reader.Close()
	<-converted
	if err != nil {
		return nil, err
	}
	loaded.ResetConditions(time.Time{})
	return loaded, nil
}

// converter copies records. After the first error, every read returns a zero value.
type converter struct {
	output *format.Writer
	// rest is the unread part of the current frame.
	rest []byte
	err  error
	pods podJoiner
}

func convert(output io.Writer, input io.Reader) error {
	frames := frameReader{reader: input}
	if err := frames.readFileHeader(); err != nil {
		return err
	}
	c := converter{output: format.NewWriter(output)}
	for c.err == nil {
		if len(c.rest) == 0 {
			c.rest, c.err = frames.readFrame()
		}
		tag := c.readInteger()
		if tag != tagPod && tag != tagListing && tag != tagPlacement {
			c.writePods()
		}
		if tag == tagEnd && c.err == nil {
			_, err := c.output.Finish()
			return err
		}
		c.convertRecord(tag)
	}
	return c.err
}

func (c *converter) convertRecord(tag int64) {
	w := c.output
	switch tag {
	case tagLedger:
		c.convertHeader()
	case tagDefinitions:
		c.convertDefinitions()
	case tagClaim:
		c.copyRecord(format.TagClaim, "issss")
	case tagPod:
		c.readPod()
	case tagListedClaim:
		c.copyRecord(format.TagListedClaim, "is")
	case tagListing:
		c.pods.listings = append(c.pods.listings, [2]int64{c.readInteger(), c.readInteger()})
	case tagPlacement:
		c.readPlacement()
	case tagPool:
		c.copyRecord(format.TagPool, "sssii")
		w.WriteFlags(false) // not awaited
		for c.copyString() != "" {
			c.copyString()
		}
	case tagDevice:
		c.copyRecord(format.TagDevice, "saii")
		if c.copyInteger() != 0 {
			c.copyFields("aii")
			for c.readInteger() != 0 {
				c.copyRecord(format.TagRepublish, "sssiiis")
			}
		}
	case tagCounter:
		c.copyRecord(format.TagCounter, "siii")
		if c.copyInteger() != 0 {
			c.copyFields("sssiii")
		}
	case tagEntry:
		claim, device, state := c.readInteger(), c.readBytes(), c.readInteger()
		w.StartRecord(format.TagEntry)
		w.WriteIntegers(state, claim, c.readInteger(), c.readInteger())
		w.WriteFlags(state == adminState, false)
		w.WriteStrings(string(device))
		c.copyFields("a")
	case tagReportedNamespace:
		c.copyRecord(format.TagReportedNamespace, "s")
		w.WriteFlags(false) // not excused
	case tagForeignWrite:
		c.copyRecord(format.TagForeignWrite, "sss")
	case tagForeignObject:
		c.copyRecord(format.TagForeignObject, "ii")
	default:
		c.fail(fmt.Errorf("record has the unknown tag %d", tag))
	}
}

func (c *converter) convertHeader() {
	c.copyRecord(format.TagLedger, "s")
	lastVersion := c.copyInteger()
	c.output.WriteIntegers(0, 0, 0) // the epoch base and the clock
	c.output.WriteFlags(lastVersion > 0, false)
}

func (c *converter) convertDefinitions() {
	definitions, err := action.DecodeBlock(c.readBytes())
	if err != nil {
		c.fail(fmt.Errorf("definitions: %w", err))
	}
	for _, definition := range definitions {
		snapshot, isCoverage := definition.Body.(*action.Snapshot)
		if !isCoverage {
			c.output.WriteDefinition(definition.Body)
			continue
		}
		for _, gap := range snapshot.Coverage {
			c.output.WriteCoverageGap(gap)
		}
	}
}

func (c *converter) copyRecord(tag format.Tag, fields string) {
	c.output.StartRecord(tag)
	c.copyFields(fields)
}

// copyFields copies one field for each letter: i for an integer or flag, s for a string, and a for amounts.
func (c *converter) copyFields(fields string) {
	for _, field := range fields {
		switch field {
		case 'i':
			c.copyInteger()
		case 's':
			c.copyString()
		default:
			for c.copyString() != "" {
				c.copyInteger()
			}
		}
	}
}

func (c *converter) copyInteger() int64 {
	value := c.readInteger()
	c.output.WriteIntegers(value)
	return value
}

func (c *converter) copyString() string {
	text := string(c.readBytes())
	c.output.WriteStrings(text)
	return text
}

func (c *converter) fail(err error) {
	if c.err == nil {
		c.rest = nil
		c.err = err
	}
}

func (c *converter) readInteger() int64 {
	value, length := binary.Uvarint(c.rest)
	if length <= 0 || int64(value) < 0 {
		c.fail(errors.New("record has a truncated or invalid integer"))
		return 0
	}
	c.rest = c.rest[length:]
	return int64(value)
}

func (c *converter) readBytes() []byte {
	length := c.readInteger()
	if length > int64(len(c.rest)) {
		c.fail(fmt.Errorf("record has a string of %d bytes, but its frame has %d left", length, len(c.rest)))
		return nil
	}
	data := c.rest[:length]
	c.rest = c.rest[length:]
	return data
}
