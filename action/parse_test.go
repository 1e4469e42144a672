package action_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/big"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
)

const releaseLine = `{"cluster":"eu-1","version":7,"release":{"claim":"c"}}`

func TestInvalidLinesNameFieldAndCause(t *testing.T) {
	withBody := func(body string) string { return `{"cluster":"eu-1","version":7,` + body + `}` }
	withCPU := func(amount string) string {
		return withBody(`"put_node":{"name":"n","capacity":{"cpu":` + amount + `}}`)
	}
	for line, expected := range map[string]string{
		releaseLine[:40]:          "the JSON is incomplete",
		releaseLine + releaseLine: "text follows the object",
		releaseLine + `{"a":`:     "text follows the object",
		releaseLine + ",":         "text follows the object",
		"[" + releaseLine + "]":   "expected a JSON object, found a JSON array",
		"cluster,version":         "invalid JSON",
		withCPU(`1.5`):            `put_node.capacity["cpu"]: "1.5" is not a decimal integer`,
		withCPU(`1e3`):            "is not a decimal integer",
		withCPU(`"+1"`):           "is not a decimal integer",
		withCPU(`""`):             "is not a decimal integer",
		withCPU(`-1`):             "is negative",
		withCPU(`true`):           "expected a JSON number",
		withCPU(`1,"cpu":2`):      `"cpu" is listed twice`,
		withCPU(`1,"":2`):         "the name is missing",
		withCPU(`1,`):             "invalid JSON",

		withCPU(`9223372036854775808`):                             "is above 2^63-1",
		`{"cluster":"eu-1","heartbeat":{}}`:                        "version: is missing",
		`{"cluster":"eu-1@02","version":1,"heartbeat":{}}`:         "cluster: epoch",
		withBody(`"prevVersion":1,"prev_version":2`):               `field "prev_version" is listed twice`,
		withBody(`"time":"noon"`):                                  "time: \"noon\" is not an RFC 3339 time",
		withBody(`"release":null`):                                 "there is no body",
		withBody(`"release":{"claim":"` + "\xff" + `"}`):           "release.claim: is not valid UTF-8",
		withBody(`"release":{"\u001b[2J":1}`):                      `unknown field "\x1b[2J"`,
		withBody(`"snapshot":{"parts":0}`):                         "snapshot.parts: 0 is below 1",
		withBody(`"snapshot":{"part":1}`):                          "snapshot.part: 1 is not between 0 and 0",
		withBody(`"transaction":{"changes":[{"transaction":{}}]}`): "transaction is not allowed in a transaction",
		withBody(`"transaction":{"part":1}`):                       "transaction.part: 1 is not between 0 and 0",
		withBody(`"transaction":{"changes":[{"put_pool":{"name":"a"}},{"put_pool":{"name":"b","continued":true}}]}`): "changes[1].put_pool: is continued, but",
		withBody(`"put_pool":{"name":"a","continued":true}`):                                                         "put_pool: is continued, but",
		withBody(`"put_pool":{"name":"a","dropped_devices":["b"]}`):                                                  "put_pool.partial: must be set together",
		withBody(`"snapshot":{"objects":[{"put_pool":{"name":"a","partial":true}}]}`):                                "a snapshot states whole pools",
		withBody(`"put_pool":{"name":"a","incomplete":true,"counters":{"a":1}}`):                                     "put_pool.incomplete: cannot be set together",
		withBody(`"put_namespace":{"name":"a","tenant":"t","adoptable":true}`):                                       "put_namespace.adoptable: cannot be set together",
		withBody(`"put_node":{"name":"a","capacity":{"gpu":1},"retained":["gpu"]}`):                                  `retained[0]: "gpu" is also in capacity`,
		withBody(`"bind":{"pod":"p","namespace":"n","node":"n","ingress":"yes"}`):                                    `bind.ingress: unknown value "yes"`,
		withBody(`"put_counter":{"family":"gpu","name":"a"}`):                                                        `put_counter.family: unknown family "gpu"`,
		withBody(`"put_counter":{"family":"address","name":"a"}`):                                                    "address has holds and no limits",
		withBody(`"put_counter":{"family":"queue","name":"a","lendLimits":{"a":1}}`):                                 "only the family cohort",
		withBody(`"put_charges":{"holder":"h","draws_from":"h"}`):                                                    "draws_from: names the holder itself",
		withBody(`"put_charges":{"holder":"h","charges":[{"family":"volume","counter":"c","amounts":{"a":1}}]}`):     "charges[0].amounts: the family volume has holds",
		withBody(`"put_charges":{"holder":"h","charges":[{"family":"quota","counter":"c","shared":true}]}`):          "charges[0].shared: the family quota has amounts",
		withBody(`"put_charges":{"holder":"h","charges":[{"family":"address","counter":"c","erases":true}]}`):        "charges[0].erases: only the family volume",
		withBody(`"snapshot":{"objects":[{}]}`):                                                                      "snapshot.objects[0]: there is no body",
		withBody(`"snapshot":{"objects":[{"snapshot":{}}]}`):                                                         "snapshot is not allowed in a snapshot",
		withBody(`"put_quota":{"tenant":"t","units":{"cpu":"cores"}}`):                                               `unknown unit "cores"`,
		withBody(`"release":{"claim":"` + strings.Repeat("x", 513) + `"}`):                                           "has 513 bytes",
		withBody(`"allocate":{"claim":"c","namespace":"n","devices":[{"pool":"p"}]}`):                                "allocate.devices[0].device: is missing",
	} {
		actions, err := action.ParseJSONLines([]byte(releaseLine + "\n\n" + line))
		require.ErrorContains(t, err, "line 3: ", line)
		require.ErrorContains(t, err, expected, line)
		require.Empty(t, actions)
	}
}

func TestOversizedActionIsRefused(t *testing.T) {
	claims := make([]string, action.MaxLineBytes/500)
	for index := range claims {
		claims[index] = strings.Repeat("x", 500)
	}
	oversized := []action.Action{{Cluster: "eu-1", Version: 1, Body: &action.Bind{Pod: "p", Namespace: "n", Node: "n", Claims: claims}}}
	for _, format := range []encoding{jsonEncoding, binaryEncoding} {
		_, err := format.decode(format.encode(oversized))
		require.ErrorIs(t, err, action.ErrTooLarge)
	}
}

func TestSavedFileVariantsReadLikeCleanFile(t *testing.T) {
	expected, err := action.ParseJSONLines([]byte(releaseLine + "\n" + releaseLine + "\n"))
	require.NoError(t, err)
	require.EqualValues(t, 6, expected[1].PrevVersion)
	actual, err := action.ParseJSONLines([]byte("\ufeff" + releaseLine + "\r\n \t\r\n\n\ufeff " + releaseLine))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestDigestIsStable(t *testing.T) {
	actions, err := action.ParseJSONLines([]byte(releaseLine))
	require.NoError(t, err)
	require.Equal(t, uint64(0xf22b135c4c0cfee4), actions[0].Digest(), "digests are stored, so they must not change between releases")
}

func TestParseID(t *testing.T) {
	cluster, version, err := action.ParseID("eu-1@2:1042")
	require.NoError(t, err)
	require.Equal(t, "eu-1@2:1042", action.FormatID(cluster, version))
	for _, id := range []string{"", "eu-1", "eu-1:0", "EU:1", "eu-1:x"} {
		_, _, err := action.ParseID(id)
		require.ErrorContains(t, err, "invalid action ID")
	}
}

func TestFormatAmount(t *testing.T) {
	require.Equal(t, "80Gi", action.FormatAmount(big.NewInt(80<<30), action.UnitBytes))
	require.Equal(t, "1025", action.FormatAmount(big.NewInt(1025), action.UnitBytes))
	require.Equal(t, "1024Ei", action.FormatAmount(new(big.Int).Lsh(big.NewInt(1), 70), action.UnitBytes))
	require.Equal(t, "1500m", action.FormatAmount(big.NewInt(1500), action.UnitMilli))
	require.Equal(t, "2", action.FormatAmount(big.NewInt(2000), action.UnitMilli))
}

func TestOnlyValidJSONIsAccepted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original := drawAction(t)
		var indented bytes.Buffer
		require.NoError(t, json.Indent(&indented, action.AppendJSON(nil, &original), "\r", "\t"))
		var decoded action.Action
		require.NoError(t, decoded.UnmarshalJSON(indented.Bytes()))
		require.Equal(t, original, decoded)

		line := action.AppendJSON(nil, &original)
		for range 200 {
			offset := rapid.IntRange(0, len(line)-1).Draw(t, "offset")
			replacement := rapid.SliceOfN(rapid.SampledFrom([]byte("{}[]\",:\\0-.e \x00")), 0, 2).Draw(t, "replacement")
			mutated := slices.Concat(line[:offset], replacement, line[offset+rapid.IntRange(0, 1).Draw(t, "removed"):])
			require.True(t, json.Valid(mutated) || decoded.UnmarshalJSON(mutated) != nil, "%s", mutated)
		}
	})
}

func fuzzEncoding(f *testing.F, format encoding) {
	for seed := range 30 {
		f.Add(format.encode(rapid.SliceOfN(rapid.Custom(drawAction), 1, 2).Example(seed)))
	}
	f.Add(format.encode(newReleases(formatClaim)))
	f.Fuzz(func(t *testing.T, data []byte) {
		actions, err := format.decode(data)
		for index := range actions {
			err = errors.Join(err, actions[index].Normalize())
		}
		if err == nil {
			requireRoundTrips(t, actions)
		}
	})
}

func FuzzParseJSONLines(f *testing.F) { fuzzEncoding(f, jsonEncoding) }

func FuzzParseBinary(f *testing.F) { fuzzEncoding(f, binaryEncoding) }

func FuzzDecodeBlock(f *testing.F) { fuzzEncoding(f, blockEncoding) }

func TestTimeDoesNotDependOnPrecedingLine(t *testing.T) {
	seconds := []string{"2027-01-07T12:00:00", "2027-01-07t12:00:00", "1969-12-31T23:59:59", "2262-04-11T23:47:16", "1677-09-21T00:12:43", "0001-01-01T00:00:00"}
	endings := []string{"Z", ".Z", ".1Z", ".9Z", ".123456789Z", ".1234567891Z", ".5z", ".5+01:00", ".5xZ", ",5Z"}
	formatLine := func(text string) string { return `{"time":"` + text + `",` + releaseLine[1:] + "\n" }
	for _, second := range seconds {
		for _, ending := range endings {
			expected, expectedErr := action.ParseJSONLines([]byte("\n" + formatLine(second+ending)))
			for _, precedingEnding := range []string{".5Z", ".5-02:00"} {
				actual, err := action.ParseJSONLines([]byte(formatLine(second+precedingEnding) + formatLine(second+ending)))
				require.Equal(t, expectedErr, err, second+ending)
				if err == nil {
					require.Equal(t, expected, actual[1:], second+ending)
				}
			}
		}
	}
}

func TestInvalidUTF8IsRefusedAtEveryOffset(t *testing.T) {
	for length := range 40 {
		for offset := range length + 1 {
			invalid := newRelease(1, strings.Repeat("a", offset)+"\xff"+strings.Repeat("a", length-offset))
			require.ErrorContains(t, invalid.Normalize(), "is not valid UTF-8")
		}
	}
}

func TestResetParserReadsLikeNewParser(t *testing.T) {
	var parser action.Parser
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOfN(rapid.Custom(drawAction), 1, 12).Draw(t, "actions")
		for _, format := range []encoding{{"json", jsonEncoding.appendActions, parser.ParseJSONLines}, {"binary", binaryEncoding.appendActions, parser.ParseBinary}} {
			data := format.encode(expected)
			_, err := format.decode(data[:len(data)-2])
			require.Error(t, err, format.name)
			parser.Reset()
			actual, err := format.decode(data)
			require.NoError(t, err, format.name)
			require.Equal(t, expected, actual, format.name)
			parser.Reset()
		}
	})
}

func TestLoneSurrogateIsRefused(t *testing.T) {
	for name, isValid := range map[string]bool{`\udc80`: false, `\uD83Dx`: false, `\ud83d\ud83d\ude00`: false, `\ud83d\ude00\ufffd`: true, `\\udc80\ufffd`: true} {
		_, err := action.ParseJSONLines([]byte(`{"cluster":"eu-1","version":7,"release":{"claim":"` + name + `"}}`))
		if isValid {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, "release.claim: is not valid UTF-8", name)
		}
	}
}

func TestFormatAmountScalesValuesOfAnySize(t *testing.T) {
	for _, amount := range []struct{ value, unit, expected string }{
		{"0", action.UnitMilliBytes, "0"}, {"-2048", action.UnitBytes, "-2Ki"}, {"2048", action.UnitCount, "2048"},
		{"1500", action.UnitMicro, "1500u"}, {"1500000", action.UnitMicro, "1500m"}, {"2048000000", action.UnitMicro, "2048"},
		{"2048001", action.UnitMilliBytes, "2048001m"}, {"2048000", action.UnitMilliBytes, "2Ki"},
		{"9223372036854775807", action.UnitMilli, "9223372036854775807m"}, {"9223372036854775808", action.UnitBytes, "8Ei"},
		{"9223372036854775809", action.UnitBytes, "9223372036854775809"}, {"9223372036854775808000", action.UnitMilliBytes, "8Ei"},
		{"9223372036854775808000", action.UnitMicro, "9223372036854775808m"},
	} {
		value, _ := new(big.Int).SetString(amount.value, 10)
		require.Equal(t, amount.expected, action.FormatAmount(value, amount.unit))
		require.Equal(t, amount.value, value.String())
	}
}
