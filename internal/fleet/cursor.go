package fleet

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

// Cursor is a position in the fleet's alerts: the last delivered alert of each cell.
type Cursor map[string]cellCursor

type cellCursor struct {
	seq        uint64
	generation uint32
}

func (c Cursor) advancePast(line *api.FleetAlert) {
	c[line.Cell] = cellCursor{line.Seq, line.Generation}
}

// ParseCursor is the inverse of Cursor.String.
func ParseCursor(text string) (Cursor, error) {
	cursor := Cursor{}
	if text == "" {
		return cursor, nil
	}
	for item := range strings.SplitSeq(text, ",") {
		cell, seqText, _ := strings.Cut(item, ":")
		seqText, generationText, hasGeneration := strings.Cut(seqText, ".")
		seq, err := strconv.ParseUint(seqText, 10, 63)
		var generation uint64
		if err == nil && hasGeneration {
			generation, err = strconv.ParseUint(generationText, 10, 32)
		}
		if _, isRepeated := cursor[cell]; err != nil || isRepeated || cellmap.ValidateName(cell) != nil {
			return nil, fmt.Errorf("%w: cursor item %.100q: expected CELL:SEQ, once for each cell", ErrInvalid, item)
		}
		cursor[cell] = cellCursor{seq, uint32(generation)}
	}
	return cursor, nil
}

// String returns "CELL:SEQ" items, sorted and separated by commas. ".GENERATION" follows unless that is 0.
func (c Cursor) String() string {
	items := make([]string, 0, len(c))
	for _, cell := range slices.Sorted(maps.Keys(c)) {
		item := cell + ":" + strconv.FormatUint(c[cell].seq, 10)
		if generation := c[cell].generation; generation != 0 {
			item += "." + strconv.FormatUint(uint64(generation), 10)
		}
		items = append(items, item)
	}
	return strings.Join(items, ",")
}
