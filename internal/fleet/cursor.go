package fleet

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

// Cursor is a position in the fleet's alerts: the last delivered Seq of each cell.
type Cursor map[string]uint64

// ParseCursor is the inverse of Cursor.String.
func ParseCursor(text string) (Cursor, error) {
	cursor := Cursor{}
	if text == "" {
		return cursor, nil
	}
	for item := range strings.SplitSeq(text, ",") {
		cell, seqText, _ := strings.Cut(item, ":")
		seq, err := strconv.ParseUint(seqText, 10, 63)
		if _, isRepeated := cursor[cell]; err != nil || isRepeated || cellmap.ValidateName(cell) != nil {
			return nil, fmt.Errorf("%w: cursor item %.100q: expected CELL:SEQ, once for each cell", ErrInvalid, item)
		}
		cursor[cell] = seq
	}
	return cursor, nil
}

// String returns "CELL:SEQ" items, sorted and separated by commas.
func (c Cursor) String() string {
	items := make([]string, 0, len(c))
	for _, cell := range slices.Sorted(maps.Keys(c)) {
		items = append(items, cell+":"+strconv.FormatUint(c[cell], 10))
	}
	return strings.Join(items, ",")
}
