package console

import (
	"fmt"
	"hash/crc32"
	"math"
	"slices"
)

const (
	// The hues run from blue through red to yellow. Green is reserved for what is healthy.
	firstHue, hueStep, hueCount = 195, 32, 8
	// unlistedColor is that of use which no listed holder has.
	unlistedColor = "#aab2bf"
)

var lightnessPercents = [...]int{62, 40, 80}

// assignColors returns a distinct CSS color for each of the names of series. It depends on the name alone, unless
// another name has the same hash, so a tenant mostly has one color on all pages.
func assignColors(names []string) map[string]string {
	const paletteSize = hueCount * len(lightnessPercents)
	colors, isUsed := map[string]string{}, map[int]bool{}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if name == unlistedSeries || name == sharedSeries {
			colors[name] = unlistedColor
			continue
		}
		// Each round uses the whole palette, with hues between those of the earlier rounds.
		round, index := len(isUsed)/paletteSize, int(crc32.ChecksumIEEE([]byte(name))%uint32(paletteSize))
		for isUsed[round*paletteSize+index] {
			index = (index + 1) % paletteSize
		}
		isUsed[round*paletteSize+index] = true
		_, offset := math.Modf(float64(round) * math.Phi)
		colors[name] = fmt.Sprintf("hsl(%.2f 72%% %d%%)", firstHue+hueStep*(float64(index%hueCount)+offset), lightnessPercents[index/hueCount])
	}
	return colors
}
