package load_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
	"github.com/to-harbor/plimsoll/test/bubble"
)

func parseFleet(arguments ...string) (*simulator.Fleet, load.Options, error) {
	var flags load.Flags
	set := pflag.NewFlagSet("test", pflag.ContinueOnError)
	flags.Register(set, simulator.PresetTiny, 1000)
	if err := set.Parse(append([]string{"--seed=1", "--duration=5s"}, arguments...)); err != nil {
		return nil, load.Options{}, err
	}
	fleet, _, err := flags.BuildFleet()
	return fleet, flags.Options, err
}

// fakeCell records how long after its commit time each action arrived.
type fakeCell struct {
	// stalledUntil is the time before which no request completes.
	stalledUntil   time.Time
	err            error
	mutex          sync.Mutex
	delays         map[string]time.Duration
	maxDelay       time.Duration
	heartbeatCount int
	heartbeatTimes []time.Time
	batchCount     int
	batchInterval  time.Duration
}

func (c *fakeCell) GetBatchInterval(string) time.Duration { return c.batchInterval }

func (c *fakeCell) SendBatch(ctx context.Context, batch client.Batch) error {
	select {
	case <-time.After(time.Until(c.stalledUntil)):
	case <-ctx.Done():
		return ctx.Err()
	}
	parse := action.ParseBinary
	if batch.Encoding == client.EncodingJSON {
		parse = action.ParseJSONLines
	}
	actions, err := parse(batch.Body)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batchCount++
	for _, received := range actions {
		if received.IsHeartbeat() {
			c.heartbeatCount++
			c.heartbeatTimes = append(c.heartbeatTimes, time.Now())
			continue
		}
		delay := time.Since(time.Unix(0, received.Time))
		c.delays[received.ID()], c.maxDelay = delay, max(c.maxDelay, delay)
	}
	return errors.Join(err, c.err)
}

// runLoad runs a load and, if it succeeds, requires that the cell got exactly the generated actions.
func (c *fakeCell) runLoad(ctx context.Context, t *testing.T, arguments ...string) (load.Report, error) {
	fleet, options, err := parseFleet(arguments...)
	require.NoError(t, err)
	c.delays = map[string]time.Duration{}
	report, err := load.Run(ctx, c, fleet, options)
	if err != nil {
		return report, err
	}
	generatedCount := 0
	for _, cluster := range fleet.Clusters {
		require.True(t, cluster.CanStop())
		for verdict := range cluster.ExpectedVerdicts() {
			_, isReceived := c.delays[verdict.ID]
			require.True(t, isReceived, verdict.ID)
			generatedCount++
		}
	}
	require.Len(t, c.delays, generatedCount)
	return report, nil
}

func TestRunSendsEachActionWithinOneBatchInterval(t *testing.T) {
	for _, argument := range []string{"--encoding=binary", "--encoding=json"} {
		bubble.RunTest(t, func(t *testing.T) {
			var cell fakeCell
			report, err := cell.runLoad(t.Context(), t, argument)
			require.NoError(t, err)
			require.InEpsilon(t, 5000, report.ActionCount, 0.05)
			require.InDelta(t, 5*time.Second, report.Elapsed, float64(load.DefaultBatchInterval))
			require.LessOrEqual(t, cell.maxDelay, load.DefaultBatchInterval)
			for id, delay := range cell.delays {
				require.GreaterOrEqual(t, delay, time.Duration(0), id)
			}
			require.GreaterOrEqual(t, cell.heartbeatCount, 8)
		})
	}
}

func TestRunKeepsTheBatchIntervalThatTheCellAsksFor(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		cell := fakeCell{batchInterval: 50 * time.Millisecond}
		_, err := cell.runLoad(t.Context(), t)
		require.NoError(t, err)
		require.InEpsilon(t, 2*100, cell.batchCount-cell.heartbeatCount, 0.05, "2 clusters for 5 s")
		require.LessOrEqual(t, cell.maxDelay, cell.batchInterval+load.DefaultBatchInterval)
	})
}

func TestHeartbeatsAreSpreadOnRequest(t *testing.T) {
	for isSpread, expectedPhaseCount := range map[bool]int{false: 1, true: 20} {
		bubble.RunTest(t, func(t *testing.T) {
			fleet, options, err := parseFleet("--clusters=20", "--nodes=100")
			require.NoError(t, err)
			options.SpreadHeartbeats = isSpread
			cell := fakeCell{delays: map[string]time.Duration{}}
			_, err = load.Run(t.Context(), &cell, fleet, options)
			require.NoError(t, err)
			phases := map[int]bool{}
			for _, arrivalTime := range cell.heartbeatTimes {
				phases[arrivalTime.Nanosecond()] = true
			}
			require.Len(t, phases, expectedPhaseCount)
			require.GreaterOrEqual(t, cell.heartbeatCount, 3*20)
		})
	}
}

func TestStalledCellDelaysNoCommit(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		cell := fakeCell{stalledUntil: time.Now().Add(25 * time.Second)}
		report, err := cell.runLoad(t.Context(), t, "--duration=30s")
		require.NoError(t, err)
		require.InEpsilon(t, 30_000, report.ActionCount, 0.05)
		require.InEpsilon(t, 30*time.Second, report.Elapsed, 0.01)
		require.InEpsilon(t, 25*time.Second, cell.maxDelay, 0.01)
		require.Zero(t, report.MaxGeneratorDelay)
	})
}

func TestStalledCellDoesNotStopTheGenerator(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		fleet, options, err := parseFleet("--duration=10s", "--rate=10000", "--clusters=50", "--nodes=100")
		require.NoError(t, err)
		cell := fakeCell{delays: map[string]time.Duration{}, stalledUntil: time.Now().Add(time.Minute)}
		options.IsolateClusters = true
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		report, err := load.Run(ctx, &cell, fleet, options)
		require.ErrorIs(t, err, context.Canceled)
		require.InEpsilon(t, 100_000, report.ActionCount, 0.05)
	})
}

func TestSmallClustersCanHaveTheirOwnWindows(t *testing.T) {
	for _, isIsolated := range []bool{false, true} {
		bubble.RunTest(t, func(t *testing.T) {
			fleet, options, err := parseFleet("--clusters=50", "--nodes=100", "--rate=5000", "--duration=3s")
			require.NoError(t, err)
			cell := fakeCell{delays: map[string]time.Duration{}, stalledUntil: time.Now().Add(time.Minute)}
			var lastSendTime atomic.Int64
			options.IsolateClusters, options.OnProgress = isIsolated, func(_ string, _ int64, isAcknowledged bool) {
				if !isAcknowledged {
					lastSendTime.Store(time.Now().UnixNano())
				}
			}
			_, err = load.Run(t.Context(), &cell, fleet, options)
			require.NoError(t, err)
			require.Equal(t, isIsolated, lastSendTime.Load() < cell.stalledUntil.UnixNano())
		})
	}
}

func TestCancellationFlushesTheGeneratedActions(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		report, err := new(fakeCell).runLoad(ctx, t, "--duration=0", "--jitter=1s", "--loss-rate=0.02", "--duplicate-rate=0.1")
		require.NoError(t, err)
		require.Equal(t, 2*time.Second, report.Elapsed)
	})
}

func TestRunFailsIfActionsStayUnacknowledged(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		refusing := fakeCell{err: errors.New("refused")}
		_, err := refusing.runLoad(t.Context(), t, "--duration=0")
		require.ErrorIs(t, err, refusing.err)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		stalled := fakeCell{stalledUntil: time.Now().Add(time.Hour)}
		_, err = stalled.runLoad(ctx, t, "--duration=0")
		require.ErrorIs(t, err, context.Canceled)
	})
}

func TestPregenerationDelaysTheClock(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		fleet, options, err := parseFleet()
		require.NoError(t, err)
		options.Pregenerate, options.OnPregenerated = options.Duration, func() { time.Sleep(time.Minute) }
		cell := fakeCell{delays: map[string]time.Duration{}}
		report, err := load.Run(t.Context(), &cell, fleet, options)
		require.NoError(t, err)
		require.Equal(t, time.Minute, report.TimeShift)
		require.Equal(t, options.Duration, report.Elapsed)
		require.InDelta(t, report.TimeShift, cell.maxDelay, float64(load.DefaultBatchInterval))
	})
}

func TestInvalidFlagsAreRefused(t *testing.T) {
	for argument, message := range map[string]string{
		"--bugs=failover":    "expected none or NAME=RATE",
		"--bugs=typo=0.1":    `unknown bug "typo"`,
		"--rate=0":           "rate is 0",
		"--jitter=-1s":       "-1s is negative",
		"--encoding=xml":     `unknown encoding "xml"`,
		"--duplicate-rate=2": "duplicate rate is 2",
	} {
		_, _, err := parseFleet(argument)
		require.ErrorContains(t, err, message)
	}
}

func TestRelaySendsOneMixedBatchForEachInterval(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		fleet, options, err := parseFleet("--clusters=50", "--rate=5000", "--batch-interval=10ms")
		require.NoError(t, err)
		options.Relay, options.DiscardState, options.Pregenerate = true, true, options.Duration
		cell := fakeCell{delays: map[string]time.Duration{}}
		report, err := load.Run(t.Context(), &cell, fleet, options)
		require.NoError(t, err)
		require.Equal(t, 500, cell.batchCount)
		require.Equal(t, 50*5, cell.heartbeatCount)
		require.LessOrEqual(t, cell.maxDelay, options.BatchInterval)
		require.Len(t, cell.delays, int(report.ActionCount))
		for _, cluster := range fleet.Clusters {
			for verdict := range cluster.ExpectedVerdicts() {
				_, isReceived := cell.delays[verdict.ID]
				require.True(t, isReceived, verdict.ID)
			}
		}
	})
}

func TestRelayEndsAtAPermanentError(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		fleet, options, err := parseFleet("--duration=0")
		require.NoError(t, err)
		options.Relay = true
		cell := fakeCell{delays: map[string]time.Duration{}, err: errors.New("refused")}
		_, err = load.Run(t.Context(), &cell, fleet, options)
		require.ErrorIs(t, err, cell.err)
	})
}
