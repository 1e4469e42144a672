package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInputRateIgnoresOneBurstAndAReload(t *testing.T) {
	var rates inputRates
	for window, counter := range []int64{0, 500, 1_000_000, 100, 600} {
		_, isKnown := rates.findRate("eu-1")
		require.False(t, isKnown)
		rates.record(time.Unix(0, 0).Add(time.Duration(window)*rateWindow), map[string]int64{"eu-1": counter})
	}
	rate, _ := rates.findRate("eu-1")
	require.EqualValues(t, 100, rate)
}
