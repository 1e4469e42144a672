package amount

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
)

func TestManyResourcesWithOneUnitEachAreNotMixed(t *testing.T) {
	var detector MixDetector
	for index := range 10_000 {
		require.False(t, detector.Observe(action.Units{{Key: fmt.Sprint("flavor-", index, "/cpu"), Value: action.UnitMilli}}), index)
	}
	require.True(t, detector.Observe(action.Units{{Key: "flavor-7/cpu", Value: action.UnitMicro}}))
}
