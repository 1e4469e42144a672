package offheap

import (
	"math/bits"
	"unsafe"
)

const (
	wordBytes   = 8
	headerBytes = wordBytes
	// minBlockWords has space for the header and the links of a free block.
	minBlockWords = 3
	isFreeBit     = 1 << 31
	maxBlockWords = isFreeBit - 1
	// Each power of two has 1 << subclassBits size classes.
	subclassBits = 3
	classCount   = 256
)

// address is a location in a region. It is not a pointer, because a write barrier must not read what a free block held
// before.
type address uintptr

func (a address) getPointer() unsafe.Pointer { return *(*unsafe.Pointer)(unsafe.Pointer(&a)) }

// block is the address of a header, which the payload follows. A span is a run of blocks that ends with a header of size
// 0. No two free blocks are adjacent.
type block address

type header struct {
	// previousWords is the size of the preceding block, or 0 in the first of a span.
	previousWords uint32
	// sizeAndFlag is the size in words, header included, and isFreeBit.
	sizeAndFlag uint32
}

// freeLinks is the payload of a free block.
type freeLinks struct{ previous, next block }

func getBlock(payload unsafe.Pointer) block { return block(uintptr(payload) - headerBytes) }

func (b block) getHeader() *header { return (*header)(address(b).getPointer()) }

func (b block) getPayload() unsafe.Pointer { return address(b + headerBytes).getPointer() }

func (b block) getLinks() *freeLinks { return (*freeLinks)(b.getPayload()) }

func (b block) countWords() uint32 { return b.getHeader().sizeAndFlag &^ isFreeBit }

func (b block) countBytes() uintptr { return uintptr(b.countWords()) * wordBytes }

func (b block) getBytes() []byte {
	return unsafe.Slice((*byte)(b.getPayload()), b.countBytes()-headerBytes)
}

func (b block) isFree() bool { return b.getHeader().sizeAndFlag&isFreeBit != 0 }

func (b block) getNext() block { return b + block(b.countBytes()) }

func (b block) isWholeSpan() bool {
	return b.getHeader().previousWords == 0 && b.getNext().countWords() == 0
}

// setSize makes b a block in use.
func (b block) setSize(wordCount uint32) {
	b.getHeader().sizeAndFlag = wordCount
	b.getNext().getHeader().previousWords = wordCount
}

// newSpan makes byteCount bytes a span, and returns its only block, which is in use.
func newSpan(start unsafe.Pointer, byteCount uintptr) block {
	first := block(uintptr(start))
	*first.getHeader() = header{}
	first.setSize(uint32((byteCount - headerBytes) / wordBytes))
	first.getNext().getHeader().sizeAndFlag = 0
	return first
}

// countBlockWords returns the size of a block with a payload of byteCount bytes.
func countBlockWords(byteCount uintptr) uint32 {
	if byteCount > (maxBlockWords/2)*wordBytes {
		panic("offheap: an allocation exceeds 8 GiB")
	}
	return max(uint32((byteCount+headerBytes+wordBytes-1)/wordBytes), minBlockWords)
}

func getClass(wordCount uint32) int {
	shift := max(bits.Len32(wordCount)-1-subclassBits, 0)
	return shift<<subclassBits + int(wordCount>>shift)
}

// allocator keeps free blocks in segregated lists and merges adjacent ones, in constant time, as TLSF does. Size classes
// with pages of their own would leave a ledger's few megabytes mostly in partly used pages.
type allocator struct {
	firstByClass [classCount]block
	// occupiedClasses has a bit for each non-empty list.
	occupiedClasses [classCount / 64]uint64
	// idleBytes is the size of the whole huge pages in the free blocks.
	idleBytes uintptr
}

// getIdleRange returns the huge pages of b that hold neither a header nor links.
func (b block) getIdleRange() (start, end address) {
	start = address(b+minBlockWords*wordBytes+hugePageBytes-1) &^ (hugePageBytes - 1)
	return start, max(address(b.getNext())&^(hugePageBytes-1), start)
}

// insert makes a block free. Its neighbours are in use.
func (a *allocator) insert(b block) {
	class := getClass(b.countWords())
	next := a.firstByClass[class]
	*b.getLinks() = freeLinks{next: next}
	if next != 0 {
		next.getLinks().previous = b
	}
	a.firstByClass[class] = b
	a.occupiedClasses[class/64] |= 1 << (class % 64)
	b.getHeader().sizeAndFlag |= isFreeBit
	start, end := b.getIdleRange()
	a.idleBytes += uintptr(end - start)
}

// remove reverses insert.
func (a *allocator) remove(b block) {
	class, links := getClass(b.countWords()), *b.getLinks()
	if links.next != 0 {
		links.next.getLinks().previous = links.previous
	}
	if links.previous != 0 {
		links.previous.getLinks().next = links.next
	} else {
		a.firstByClass[class] = links.next
	}
	if a.firstByClass[class] == 0 {
		a.occupiedClasses[class/64] &^= 1 << (class % 64)
	}
	b.getHeader().sizeAndFlag &^= isFreeBit
	start, end := b.getIdleRange()
	a.idleBytes -= uintptr(end - start)
}

// findFree returns a free block of at least wordCount, or 0.
func (a *allocator) findFree(wordCount uint32) block {
	class := getClass(wordCount)
	if first := a.firstByClass[class]; first != 0 && first.countWords() >= wordCount {
		return first
	}
	class++
	for index := class / 64; index < len(a.occupiedClasses); index++ {
		occupied := a.occupiedClasses[index]
		if index == class/64 {
			occupied &^= 1<<(class%64) - 1
		}
		if occupied != 0 {
			return a.firstByClass[index*64+bits.TrailingZeros64(occupied)]
		}
	}
	return 0
}

// allocate returns a block of at least wordCount. If no free one is that large, it takes the result of addSpan.
func (a *allocator) allocate(wordCount uint32, addSpan func(wordCount uint32) block) block {
	taken := a.findFree(wordCount)
	if taken != 0 {
		a.remove(taken)
	} else {
		taken = addSpan(wordCount)
	}
	if remainingWords := taken.countWords() - wordCount; remainingWords >= minBlockWords {
		taken.setSize(wordCount)
		taken.getNext().setSize(remainingWords)
		a.insert(taken.getNext())
	}
	return taken
}

// merge joins a block in use with its free neighbours. The result is in use.
func (a *allocator) merge(b block) block {
	if next := b.getNext(); next.isFree() {
		a.remove(next)
		b.setSize(b.countWords() + next.countWords())
	}
	if previous := b - block(b.getHeader().previousWords)*wordBytes; previous != b && previous.isFree() {
		a.remove(previous)
		previous.setSize(previous.countWords() + b.countWords())
		return previous
	}
	return b
}
