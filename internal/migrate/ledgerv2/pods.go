package ledgerv2

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/internal/engine/ledger/format"
)

// podJoiner holds the pods until their placements, which are separate records in version 2, have been read.
type podJoiner struct {
	// pods is in the order of the numbers.
	pods     []pod
	listings [][2]int64
}

type pod struct {
	number int64
	// identity and placement are the fields of the two records after the number. placement is nil until it is read.
	identity, placement []byte
}

// readFields returns a copy of what read consumes.
func (c *converter) readFields(read func()) []byte {
	start := c.rest
	read()
	return bytes.Clone(start[:len(start)-len(c.rest)])
}

func (c *converter) readPod() {
	number := c.readInteger()
	if count := len(c.pods.pods); count > 0 {
		number += c.pods.pods[count-1].number
	}
	c.pods.pods = append(c.pods.pods, pod{number: number, identity: c.readFields(func() {
		for range 4 {
			c.readBytes()
		}
	})})
}

func (c *converter) readPlacement() {
	number := c.readInteger()
	index, found := slices.BinarySearchFunc(c.pods.pods, number, func(candidate pod, number int64) int { return cmp.Compare(candidate.number, number) })
	if !found || c.pods.pods[index].placement != nil {
		c.fail(fmt.Errorf("a placement refers to the pod number %d, which is unknown or has one", number))
		return
	}
	c.pods.pods[index].placement = c.readFields(func() {
		c.readInteger()
		c.readInteger()
		c.readBytes()
		for len(c.readBytes()) > 0 {
			c.readInteger()
		}
	})
}

// writePods writes the pods and the listings that have been read.
func (c *converter) writePods() {
	var previous int64
	for _, joined := range c.pods.pods {
		if joined.placement == nil {
			c.fail(fmt.Errorf("the pod number %d has no placement", joined.number))
			return
		}
		c.output.StartRecord(format.TagPod)
		c.output.WriteIntegers(joined.number - previous)
		fields := converter{output: c.output, rest: slices.Concat(joined.identity, joined.placement)}
		fields.copyFields("ssssii")
		c.output.WriteIntegers(0) // no traits
		fields.copyFields("sa")
		previous = joined.number
	}
	for _, listing := range c.pods.listings {
		c.output.StartRecord(format.TagListing)
		c.output.WriteIntegers(listing[:]...)
	}
	c.pods = podJoiner{}
}
