package node

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

func TestNodeReplayCorrectsAClockThatWasAhead(t *testing.T) {
	start := time.Date(2027, 3, 1, 0, 0, 0, 0, time.UTC)
	// The values are seconds after start, which is the time of the checkpoint.
	for name, test := range map[string]struct{ stamps, expected []int }{
		"ahead":                      {[]int{1, 3602, 3603, 4, 5}, []int{1, 3, 4, 4, 5}},
		"ahead from the checkpoint":  {[]int{3601, 3602, 3}, []int{2, 3, 3}},
		"ahead twice":                {[]int{1, 62, 2, 9, 15, 3616, 16}, []int{1, 2, 2, 9, 15, 16, 16}},
		"ahead with a pause":         {[]int{1, 3602, 3662, 62}, []int{1, 2, 62, 62}},
		"nodes switch in turn":       {[]int{1, 3601, 2, 3602, 3609, 9, 3610, 10}, []int{1, 2, 2, 2, 9, 9, 10, 10}},
		"outage":                     {[]int{1, 3601, 3602}, []int{1, 3601, 3602}},
		"behind":                     {[]int{1, -3599, -3598, 3}, []int{1, 1, 1, 3}},
		"behind after an outage":     {[]int{1, 3601, 2, 9, 16, 3617}, []int{1, 3601, 3601, 3601, 3601, 3617}},
		"late entries after a pause": {[]int{1, 3601, 1, 3602, 2, 3603}, []int{1, 3601, 3601, 3602, 3602, 3603}},
	} {
		var log []replica.Entry
		for _, stamp := range test.stamps {
			input := cluster.Input{Time: start.Add(time.Duration(stamp) * time.Second), GapTimeout: &cluster.GapTimeout{Cluster: "eu"}}
			log = append(log, replica.Entry{}, replica.Entry{Data: input.Encode()})
		}
		replayed := &replayedCluster{group: 1}
		replay := &checkpointReplay{
			until: start.Add(24 * time.Hour), clusters: map[string]*replayedCluster{"eu": replayed},
			logs: make([]pipeline.LogState, 2), clocks: make([]entryClock, 2), hasEnded: make([]bool, 2),
			corrector: &stampCorrector{group: 1, previous: start, readEntries: func(index uint64) ([]replica.Entry, error) {
				if int(index) > len(log) {
					return nil, io.EOF
				}
				return log[index-1 : min(int(index)+2, len(log))], nil
			}},
		}
		for offset, entry := range log {
			require.NoError(t, replay.addEntry(1, uint64(offset+1), entry.Data))
		}
		var actual []int
		for _, input := range replayed.queue {
			actual = append(actual, int(input.at.Sub(start).Seconds()))
		}
		require.Equal(t, test.expected, actual, name)
	}
}
