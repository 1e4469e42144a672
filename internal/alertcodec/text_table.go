package alertcodec

import "github.com/zeebo/xxh3"

const (
	// textSlotCount is about the distinct strings of 200 alerts.
	textSlotCount = 4096
	maxProbeCount = 4
)

// textTable numbers the strings that a binaryWriter has written. It forgets some when it is nearly full, and those are
// written again. So unlike a map it never grows, and chosen collisions cost no time.
type textTable struct {
	// slots has the high half of a string's hash and its number, or 0.
	slots [textSlotCount]struct{ tag, number uint32 }
	// texts has each string that was written, and its slot.
	texts []numberedText
}

type numberedText struct {
	text      string
	slotIndex uint64
}

// findOrAdd returns the number of text, which counts from 1, or else gives it the next one.
func (t *textTable) findOrAdd(text string) (number uint64, found bool) {
	hash := xxh3.HashString(text)
	tag, index := uint32(hash>>32), hash%textSlotCount
	for probe := range uint64(maxProbeCount) {
		probedIndex := (hash + probe) % textSlotCount
		slot := t.slots[probedIndex]
		if slot.number == 0 {
			index = probedIndex
			break
		}
		if slot.tag == tag && t.texts[slot.number-1].text == text {
			return uint64(slot.number), true
		}
		if slot.number < t.slots[index].number {
			index = probedIndex // The oldest is replaced.
		}
	}
	t.texts = append(t.texts, numberedText{text, index})
	t.slots[index].tag, t.slots[index].number = tag, uint32(len(t.texts))
	return 0, false
}

// reset takes time in proportion to the strings since the last call.
func (t *textTable) reset() {
	for _, numbered := range t.texts {
		t.slots[numbered.slotIndex].number = 0
	}
	clear(t.texts)
	t.texts = t.texts[:0]
}
