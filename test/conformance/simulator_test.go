package conformance_test

import (
	"bytes"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/offline/check"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
)

var seedCount = flag.Uint64("seeds", 50, "number of simulated fleets to check")

// TestCheckMatchesSimulatedFleets uses every bug, with actions reordered, duplicated and lost.
func TestCheckMatchesSimulatedFleets(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			config, err := simulator.NewConfig([]simulator.Preset{simulator.PresetTiny, simulator.PresetTinyGPUCloud}[seed%2])
			require.NoError(t, err)
			config.Seed, config.LossRate, config.SnapshotRate = seed, 0.005, 0.002
			config.PoliciesPerNamespace = 2 + int(seed%3)
			fleet, err := simulator.NewFleet(config)
			require.NoError(t, err)

			var recording []byte
			delivery := simulator.DeliveryOptions{Jitter: time.Second, DuplicateRate: 0.1}
			options := load.Options{Rate: 1000, Duration: 3 * time.Second, Delivery: delivery}
			require.NoError(t, load.Record(t.Context(), fleet, options, func(actions ...action.Action) error {
				for index := range actions {
					recording = action.AppendJSON(recording, &actions[index])
				}
				return nil
			}))
			report, err := check.Run(t.Context(), check.Options{
				Paths: []string{actionfile.StandardStream}, Stdin: bytes.NewReader(recording), IncludeSafe: true,
			})
			require.NoError(t, err)

			var expected, actual bytes.Buffer
			require.NoError(t, load.WriteExpectedVerdicts(&expected, fleet))
			require.NoError(t, report.WriteJSON(&actual))
			for expectedLine := range bytes.Lines(expected.Bytes()) {
				actualLine, _ := actual.ReadString('\n')
				require.Equal(t, string(expectedLine), actualLine)
			}
			require.Empty(t, actual.String())
		})
	}
}
