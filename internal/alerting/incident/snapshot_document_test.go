package incident

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

// largestWriteRecorder keeps its input, and the length of the longest call.
type largestWriteRecorder struct {
	text         []byte
	largestBytes int
}

func (r *largestWriteRecorder) Write(data []byte) (int, error) {
	r.text, r.largestBytes = append(r.text, data...), max(r.largestBytes, len(data))
	return len(data), nil
}

func TestClusterIsEncodedOneRecordAtATime(t *testing.T) {
	const name, summaryBytes = `eu-"1"`, 1000
	newRecords := func(count int) (records []*Record) {
		for index := range count {
			subject := api.IncidentSubject{Rule: api.RuleNodeOvercommit, Summary: strings.Repeat("x", summaryBytes)}
			records = append(records, &Record{Incident: api.Incident{ID: fmt.Sprint(index)}, Members: []Member{{IncidentSubject: subject}}})
		}
		return records
	}
	counts := []int{0, 1, 20}
	for variant := range 2 * len(counts) * len(counts) {
		tracked := &Cluster{HasReported: variant%2 == 1, Open: newRecords(counts[variant/2%3]), Delayed: newRecords(counts[variant/6])}
		expected := encodeJSON(map[string]map[string]*Cluster{"clusters": {name: tracked}})
		tracked.buildIndexes(nameTable{})
		var output largestWriteRecorder
		writeCluster(&output, name, tracked)
		require.Equal(t, string(expected), string(output.text))
		require.Less(t, output.largestBytes, 2*summaryBytes)
		require.False(t, slices.ContainsFunc(tracked.Open, func(open *Record) bool { return open.Members != nil }), "the records stay packed")
	}
}
