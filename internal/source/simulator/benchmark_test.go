package simulator_test

import (
	"testing"

	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// BenchmarkNext times one action, with its ground truth, in the largest cluster of each preset.
func BenchmarkNext(b *testing.B) {
	for _, preset := range simulator.Presets {
		b.Run(string(preset), func(b *testing.B) {
			cluster := newFleet(b, preset, func(*simulator.Config) {}).Clusters[0]
			for !cluster.IsPopulated() {
				cluster.Next(0)
			}
			b.ReportAllocs()
			for b.Loop() {
				cluster.Next(0)
			}
		})
	}
}

func BenchmarkCreateTinyFleet(b *testing.B) {
	for b.Loop() {
		for _, cluster := range newFleet(b, simulator.PresetTiny, func(*simulator.Config) {}).Clusters {
			cluster.Next(0)
		}
	}
}
