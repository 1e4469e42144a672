package alertcodec_test

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alertcodec"
	"github.com/to-harbor/plimsoll/internal/alertcodec/alerttest"
)

func generateAlerts(seed uint64, count int) []api.Alert {
	generator, alerts := alerttest.NewGenerator(seed), make([]api.Alert, count)
	for index := range alerts {
		generator.Fill(&alerts[index])
	}
	return alerts
}

func encodeBinary(alerts []api.Alert) []byte {
	return alertcodec.AppendBinary(nil, func(c alertcodec.Coder) { alertcodec.VisitList(c, &alerts, alertcodec.VisitAlert) })
}

func decodeBinary(data []byte) (alerts []api.Alert, err error) {
	err = alertcodec.DecodeBinary(data, func(c alertcodec.Coder) { alertcodec.VisitList(c, &alerts, alertcodec.VisitAlert) })
	return alerts, err
}

func TestLinesEqualThoseOfEncodingJSON(t *testing.T) {
	var writer alertcodec.LineWriter
	var reader alertcodec.LineReader
	for _, alert := range generateAlerts(1, 2000) {
		expectedLine, err := json.Marshal(alert)
		require.NoError(t, err)
		line, err := writer.AppendLine([]byte("earlier"), &alert)
		require.NoError(t, err)
		require.Equal(t, "earlier"+string(expectedLine)+"\n", string(line), "fields.go must list every field")

		var expected, decoded api.Alert
		require.NoError(t, json.Unmarshal(expectedLine, &expected))
		require.True(t, reader.DecodeLine(line[len("earlier"):], &decoded), "%s", line)
		require.Equal(t, expected, decoded)
	}
}

func TestLineWriterRefusesWhatEncodingJSONRefuses(t *testing.T) {
	for _, alert := range []api.Alert{
		{Time: time.Date(10_000, 1, 1, 0, 0, 0, 0, time.UTC)},
		{Evidence: []api.Evidence{{Counter: &api.CounterUsage{Used: "01"}}}},
	} {
		_, err := new(alertcodec.LineWriter).AppendLine(nil, &alert)
		require.Error(t, err)
	}
}

// requireLineAgreement fails if the reader accepts a line and returns another alert than encoding/json does.
func requireLineAgreement(t *testing.T, line []byte) {
	var expected, decoded api.Alert
	if new(alertcodec.LineReader).DecodeLine(line, &decoded) && json.Valid(line) {
		require.NoError(t, json.Unmarshal(line, &expected), "%s", line)
	}
	require.Equal(t, expected, decoded, "%s", line)
}

func TestLineReaderLeavesOtherLinesToAGeneralDecoder(t *testing.T) {
	for _, line := range []string{
		``, `{"passed_seq":3}`, `{"id":"a:1","seq":1}`, `{"seq":1,"later_field":2}`, `{"seq": 1}`, `{"seq":1}{`, `{"seq":01}`, `{"seq":1.5}`,
		`{"seq":-1}`, `{"generation":4294967296}`, `{"rules":["a",]}`, `{"rules":[,]}`, `{"rules":["a""b"]}`, `{"evidence":[{}]}`,
		`{"id":"\x"}`, `{"id":"a`, `{"id":"a\`, "{\"id\":\"\xff\"}", `{"time":"now"}`, `{"tenants":[null]}`,
	} {
		alert := api.Alert{ID: "earlier"}
		require.False(t, new(alertcodec.LineReader).DecodeLine([]byte(line), &alert), line)
		require.Zero(t, alert, line)
	}
}

func FuzzDecodeLine(f *testing.F) {
	for _, alert := range generateAlerts(2, 10) {
		line, err := json.Marshal(alert)
		require.NoError(f, err)
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		// The reader passes over control characters in a string, which JSON forbids.
		if !slices.ContainsFunc(line, func(value byte) bool { return value < ' ' }) {
			requireLineAgreement(t, line)
		}
	})
}

func TestBinaryFormReadsBackAsJSONDoes(t *testing.T) {
	for seed := range uint64(100) {
		alerts := generateAlerts(seed, 1+int(seed)%40)
		encoded, err := json.Marshal(alerts)
		require.NoError(t, err)
		var expected []api.Alert
		require.NoError(t, json.Unmarshal(encoded, &expected))
		decoded, err := decodeBinary(encodeBinary(alerts))
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
		require.Equal(t, generateAlerts(seed, len(alerts)), alerts, "encoding modifies no alert")
	}
}

func TestBinaryFormStoresTheTenantsOfAConditionOnce(t *testing.T) {
	var tenants []string
	for index := range api.MaxAlertTenants {
		tenants = append(tenants, fmt.Sprintf("tenant-%04d", index))
	}
	alerts := make([]api.Alert, 100)
	for index := range alerts {
		alerts[index] = api.Alert{Evidence: []api.Evidence{{Condition: "node"}}, Tenants: slices.Delete(slices.Clone(tenants), index/2, index/2+1)}
	}
	encoded := encodeBinary(alerts)
	require.Less(t, len(encoded)-len(encodeBinary(alerts[:1])), 64*len(alerts))
	decoded, err := decodeBinary(encoded)
	require.NoError(t, err)
	require.Equal(t, alerts, decoded)
	require.Same(t, &decoded[0].Tenants[0], &decoded[1].Tenants[0])
}

// A log that a release has written must stay readable, so a new field needs a new marker and a feature gate.
func TestBinaryFormIsStable(t *testing.T) {
	evidence := api.Evidence{
		Rule: "r", Subject: api.Subject{Node: "n", RoleBinding: "b"}, Condition: "c", Counter: &api.CounterUsage{Used: "9", Limit: 8},
		Holders: []api.Holder{{Pod: "p", Tenant: "x", Charge: 2, Version: 3}}, HolderCount: 4,
	}
	alerts := []api.Alert{
		{ID: "a:1", Cluster: "a", Version: 1, Rules: []api.Rule{"r"}, Time: time.Unix(5, 6).UTC(), Evidence: []api.Evidence{evidence}, Tenants: []string{"x", "z"}},
		{Evidence: []api.Evidence{{Condition: "c"}}, Tenants: []string{"x", "y", "z"}},
	}
	const expected = "030007613a31036102020372000000070a00000000000000000206036e00000000000000000000000362036300000000000103391000000200037000000003780004" +
		"060800000000020012037a00000000000000000000000000000000000200000000000000000000000000000c00000000000000000000000003010001000003790001"
	released := alertcodec.AppendBinary(nil, func(c alertcodec.Coder) {
		alertcodec.VisitList(alertcodec.SkipOmittedTenants(c), &alerts, alertcodec.VisitAlert)
	})
	require.Equal(t, expected, hex.EncodeToString(released))
	// From feature version 4, each alert ends with the flag complete_lists.
	alerts[0].HasCompleteLists = true
	require.Equal(t, strings.Replace(expected, "12037a", "12037a01", 1)+"00", hex.EncodeToString(encodeBinary(alerts)))
}

func TestBinaryReaderRefusesEveryTruncation(t *testing.T) {
	encoded := encodeBinary(generateAlerts(3, 5))
	for length := range encoded {
		_, err := decodeBinary(encoded[:length])
		require.Error(t, err, "%d of %d bytes", length, len(encoded))
	}
}

func FuzzDecodeBinary(f *testing.F) {
	f.Add(encodeBinary(generateAlerts(4, 5)))
	f.Fuzz(func(t *testing.T, data []byte) {
		alerts, err := decodeBinary(data)
		if err != nil {
			return
		}
		canonical, err := decodeBinary(encodeBinary(alerts))
		require.NoError(t, err)
		require.Len(t, canonical, len(alerts))
	})
}
