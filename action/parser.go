package action

import (
	"fmt"
	"slices"
	"unsafe"
)

// reservationStepBytes is the decoded size after which a Parser calls Reserve again.
const reservationStepBytes = 64 << 10

// Parser decodes and validates requests within a memory budget. The zero value has no budget.
// It is not safe for concurrent use.
type Parser struct {
	// Reserve, if set, is called as the decoded actions grow, with the added size in bytes. An error ends the
	// parsing. Decoded actions are about twice as large as typical binary input, but can be 36 times as large.
	Reserve func(byteCount int64) error

	arena
	actions         slab[Action]
	unreservedBytes uintptr
	validCluster    string
	isSizeUnlimited bool
}

// Reset lets later calls reuse the memory of all actions that the parser has returned. Nothing may use those again.
func (p *Parser) Reset() {
	p.resetSlabs()
	p.actions.reset(0)
	p.unreservedBytes, p.validCluster = 0, ""
}

func (p *Parser) normalizeAction(a *Action) error {
	err := a.normalize(p.validCluster)
	if err == nil {
		p.validCluster = a.Cluster
	}
	return err
}

// addBytes counts byteCount towards the decoded size.
func (p *Parser) addBytes(byteCount uintptr) error {
	p.unreservedBytes += byteCount
	if p.unreservedBytes < reservationStepBytes {
		return nil
	}
	return p.reserveBytes()
}

func (p *Parser) reserveBytes() error {
	byteCount := int64(p.unreservedBytes)
	p.unreservedBytes = 0
	if p.Reserve == nil {
		return nil
	}
	return p.Reserve(byteCount)
}

// newActions returns an empty list with capacity for maxCount actions.
func (p *Parser) newActions(maxCount int) ([]Action, error) {
	if err := p.addBytes(uintptr(maxCount) * unsafe.Sizeof(Action{})); err != nil {
		return nil, err
	}
	return p.actions.allocateItems(maxCount)[:0], nil
}

// extendActions appends a zero action to a list from newActions, whose unused capacity is zero already.
func extendActions(actions []Action) []Action { return slices.Grow(actions, 1)[:len(actions)+1] }

// finishActions reserves the rest of the size of actions, and returns them.
func (p *Parser) finishActions(actions []Action) ([]Action, error) {
	if err := p.reserveBytes(); err != nil {
		return nil, err
	}
	return actions, nil
}

// addBody stores a zero body of kind in *body, which belongs to a message of parent, and returns its address.
func (p *Parser) addBody(parent *schema, body *Body, kind Kind) (unsafe.Pointer, error) {
	if *body != nil {
		return nil, fmt.Errorf("there is more than one body: %s and %s", (*body).Kind(), kind)
	}
	if err := kind.checkContainer(parent.container); err != nil {
		return nil, err
	}
	return p.allocateBody(body, kind), p.addBytes(kindTable[kind].schema.size)
}
