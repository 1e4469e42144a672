package replicatest

import (
	"flag"
	"fmt"
	"log/slog"
	"runtime/debug"
	"testing"

	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
)

var (
	firstSeed = flag.Uint64("seed", 1, "first simulation seed")
	seedCount = flag.Uint64("seeds", 0, "number of simulation seeds (default: the test's quick set)")
	logLevel  = flag.String("log-level", "", "print the simulated nodes' logs from this level on: info or debug")
)

// RunSeeds runs simulate in a parallel subtest for each seed that the flags -seed and -seeds select.
func RunSeeds(t *testing.T, defaultCount uint64, simulate func(t *testing.T, seed uint64)) {
	count := *seedCount
	if count == 0 {
		count = defaultCount
	}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			defer func() {
				if value := recover(); value != nil {
					t.Fatalf("panic: %v\n%s", value, debug.Stack())
				}
			}()
			simulate(t, seed)
		})
	}
}

// NewLogger returns a logger that shows the virtual time of world, and discards unless -log-level is given.
func NewLogger(t *testing.T, world *simulated.World) *slog.Logger {
	if *logLevel == "" {
		return slog.New(slog.DiscardHandler)
	}
	var level slog.Level
	if err := level.UnmarshalText([]byte(*logLevel)); err != nil {
		t.Fatalf("invalid -log-level: %v", err)
	}
	return slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{
		Level: level,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, world.GetElapsed())
			}
			return attribute
		},
	}))
}
