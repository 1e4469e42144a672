package action_test

import (
	"bytes"
	"encoding/json"
	"maps"
	"math/big"
	"slices"
	"testing"

	"github.com/bufbuild/protocompile"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/dynamicpb"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
)

var (
	nameGenerator = rapid.OneOf(
		rapid.SampledFrom([]string{"cpu", "a", `"{[`, "line\nbreak"}),
		rapid.StringN(1, 100, action.MaxNameBytes),
		rapid.StringMatching(`[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{11}[0-9a-gA]`),
	)
	optionalNameGenerator = rapid.OneOf(rapid.Just(""), nameGenerator)
)

func drawList[T any](t *rapid.T, drawItem func() T) (items []T) {
	for range rapid.IntRange(0, 3).Draw(t, "length") {
		items = append(items, drawItem())
	}
	return items
}

// container is what a drawn body is listed in.
type container int

const (
	inSnapshot container = iota
	inTransaction
	inAction
)

func drawBody(t *rapid.T, parent container) action.Body {
	name := func() string { return nameGenerator.Draw(t, "name") }
	optional := func() string { return optionalNameGenerator.Draw(t, "optional") }
	flag := func() bool { return rapid.Bool().Draw(t, "flag") }
	amounts := func() action.Amounts {
		return action.NewAmounts(rapid.MapOfN(nameGenerator, rapid.Int64Min(0), 0, 3).Draw(t, "amounts"))
	}
	labels := func() action.Labels {
		return action.NewLabels(rapid.MapOfN(nameGenerator, optionalNameGenerator, 0, 3).Draw(t, "labels"))
	}
	selector := func() action.Selector {
		return action.Selector{MatchLabels: labels(), MatchExpressions: drawList(t, func() action.Expression {
			return action.Expression{Key: name(), Operator: action.OperatorNotIn, Values: drawList(t, optional)}
		})}
	}
	devices := func() (devices []action.Device) {
		for _, device := range slices.Sorted(maps.Keys(rapid.MapOfN(nameGenerator, rapid.Bool(), 0, 4).Draw(t, "devices"))) {
			devices = append(devices, action.Device{Name: device, UUID: optional(), Consumes: amounts(), Capacity: amounts(), Shareable: flag()})
		}
		return devices
	}
	entry := func() action.Entry {
		return action.Entry{Pool: name(), Device: name(), Amounts: amounts(), Admin: flag(), Exclusive: flag()}
	}
	units := action.Units{{Key: "memory", Value: action.UnitBytes}}
	gap := func() action.CoverageGap { return action.CoverageGap{Reason: name(), Rules: drawList(t, name)} }
	charge := func() action.Charge {
		if flag() {
			return action.Charge{Family: action.FamilyVolume, Counter: name(), Shared: flag(), Erases: flag()}
		}
		return action.Charge{Family: action.FamilyQuota, Counter: name(), Amounts: amounts()}
	}
	constructors := []func() action.Body{
		func() action.Body { return &action.PutNamespace{Name: name(), Adoptable: true} },
		func() action.Body { return &action.PutNode{Name: name(), UID: optional(), Retained: drawList(t, name)} },
		func() action.Body { return &action.PutPool{Name: name(), Retain: flag(), Incomplete: flag()} },
		func() action.Body {
			return &action.PutCounter{
				Family: action.FamilyCohort, Name: name(), Parent: optional(), Node: optional(),
				Limits: amounts(), LendLimits: amounts(), BorrowLimits: amounts(), Units: units, UID: optional(),
			}
		},
		func() action.Body {
			return &action.PutCharges{
				Holder: name(), Namespace: optional(), Name: optional(), Charges: drawList(t, charge),
				DrawsFrom: rapid.SampledFrom([]string{"", "reservation"}).Draw(t, "source"), Existing: flag(), Admitted: flag(),
			}
		},
		func() action.Body {
			return &action.PutRoleBinding{Namespace: optional(), Name: name(), Role: optional(), SubjectNamespaces: drawList(t, name), AllNamespaces: flag(), Permissions: drawList(t, name)}
		},
		func() action.Body {
			return &action.PutNamespace{Name: name(), Tenant: optional(), Labels: labels(), System: flag()}
		},
		func() action.Body {
			return &action.PutNode{Name: name(), Tenant: optional(), Capacity: amounts(), Labels: labels(), Units: units}
		},
		func() action.Body {
			return &action.PutPool{Name: name(), Tenant: optional(), Node: optional(), Counters: amounts(), Devices: devices(), Units: units}
		},
		func() action.Body {
			return &action.PutPolicy{Namespace: name(), Name: name(), AllPods: flag(), Public: flag(), FromNamespaces: drawList(t, selector)}
		},
		func() action.Body { return &action.PutQuota{Tenant: name(), Limits: amounts(), Units: units} },
		func() action.Body {
			return &action.Allocate{Claim: name(), Namespace: name(), Name: optional(), Devices: drawList(t, entry)}
		},
		func() action.Body {
			return &action.Bind{
				Pod: name(), Namespace: name(), Name: optional(), Node: name(), Requests: amounts(), Claims: drawList(t, name),
				Admitted: flag(), Ungranted: flag(), Existing: flag(), Infrastructure: flag(), Workload: optional(), HostAccess: drawList(t, name),
				Ingress: rapid.SampledFrom([]action.Ingress{"", action.IngressOpen, action.IngressClosed}).Draw(t, "ingress"),
			}
		},
	}
	if parent != inSnapshot {
		constructors = append(constructors,
			func() action.Body {
				return &action.PutPool{Name: name(), Devices: devices(), Partial: true, DroppedCounters: drawList(t, name), DroppedDevices: drawList(t, name)}
			},
			func() action.Body { return &action.DeleteNamespace{Name: name()} },
			func() action.Body { return &action.DeleteNode{Name: name()} },
			func() action.Body { return &action.DeletePool{Name: name()} },
			func() action.Body { return &action.DeletePolicy{Namespace: name(), Name: name()} },
			func() action.Body { return &action.Release{Claim: name()} },
			func() action.Body { return &action.Unbind{Pod: name()} },
			func() action.Body { return &action.DeleteCounter{Family: action.FamilyDevice, Name: name()} },
			func() action.Body { return &action.DeleteCharges{Holder: name()} },
			func() action.Body { return &action.DeleteRoleBinding{Namespace: optional(), Name: name()} },
			func() action.Body { return &action.PutCoverage{Gaps: drawList(t, gap)} },
			func() action.Body {
				return &action.Reject{Pod: name(), Namespace: name(), Name: optional(), Node: name(), Resource: name()}
			})
	}
	if parent == inAction {
		constructors = append(constructors,
			func() action.Body { return &action.Heartbeat{Identity: optional()} },
			func() action.Body {
				return &action.Transaction{
					Part: rapid.IntRange(0, 2).Draw(t, "part"), Parts: 3,
					Changes: drawList(t, func() action.Body { return drawBody(t, inTransaction) }),
				}
			},
			func() action.Body {
				return &action.Snapshot{
					Part: rapid.IntRange(0, 2).Draw(t, "part"), Parts: 3,
					Objects:  drawList(t, func() action.Body { return drawBody(t, inSnapshot) }),
					Coverage: drawList(t, gap), Identity: optional(),
				}
			})
	}
	return constructors[rapid.IntRange(0, len(constructors)-1).Draw(t, "kind")]()
}

func drawAction(t *rapid.T) action.Action {
	version := rapid.Int64Min(1).Draw(t, "version")
	drawn := action.Action{
		Cluster: rapid.SampledFrom([]string{"eu-1", "eu-1@2", "0"}).Draw(t, "cluster"),
		Version: version, PrevVersion: version - rapid.Int64Range(1, version).Draw(t, "distance"),
		Time:  rapid.Int64().Draw(t, "time"),
		Actor: optionalNameGenerator.Draw(t, "actor"), ActorInferred: rapid.Bool().Draw(t, "inferred"),
		Replayed: rapid.Bool().Draw(t, "replayed"),
		Tenant:   optionalNameGenerator.Draw(t, "tenant"),
		Body:     drawBody(t, inAction),
	}
	require.NoError(t, drawn.Normalize())
	return drawn
}

type encoding struct {
	name          string
	appendActions func([]byte, []action.Action) []byte
	decode        func([]byte) ([]action.Action, error)
}

func (e encoding) encode(actions []action.Action) []byte { return e.appendActions(nil, actions) }

func newBatchEncoder(appendAction func([]byte, *action.Action) []byte) func([]byte, []action.Action) []byte {
	return func(data []byte, actions []action.Action) []byte {
		for index := range actions {
			data = appendAction(data, &actions[index])
		}
		return data
	}
}

func appendBlock(data []byte, actions []action.Action) []byte {
	pointers := make([]*action.Action, len(actions))
	for index := range actions {
		pointers[index] = &actions[index]
	}
	return action.AppendBlock(data, pointers)
}

var (
	jsonEncoding   = encoding{"json", newBatchEncoder(action.AppendJSON), action.ParseJSONLines}
	binaryEncoding = encoding{"binary", newBatchEncoder(action.AppendBinary), action.ParseBinary}
	blockEncoding  = encoding{"block", appendBlock, action.DecodeBlock}
	encodings      = []encoding{jsonEncoding, binaryEncoding, blockEncoding}
)

func requireRoundTrips(t require.TestingT, actions []action.Action) {
	for _, format := range encodings {
		decoded, err := format.decode(format.encode(actions))
		require.NoError(t, err, format.name)
		require.Equal(t, actions, decoded, format.name)
	}
}

func TestEveryEncodingRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		actions := rapid.SliceOfN(rapid.Custom(drawAction), 0, 12).Draw(t, "actions")
		requireRoundTrips(t, actions)
		for _, original := range actions {
			require.Equal(t, &original, original.Clone())
			data, err := json.Marshal(original)
			require.NoError(t, err)
			var decoded action.Action
			require.NoError(t, json.Unmarshal(data, &decoded))
			require.Equal(t, original, decoded)
		}
	})
}

func TestCachedDigestEqualsComputedDigest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, second := drawAction(t), drawAction(t)
		cached := []action.Action{first, second}
		action.CacheDigests(cached)
		require.Equal(t, []uint64{first.Digest(), second.Digest()}, []uint64{cached[0].Digest(), cached[1].Digest()})
	})
}

func TestDigestIgnoresOnlyTimeAndActor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original, other := drawAction(t), drawAction(t)
		repeated := original
		repeated.Time, repeated.Actor, repeated.ActorInferred, repeated.Replayed = other.Time, other.Actor, other.ActorInferred, other.Replayed
		require.Equal(t, original.Digest(), repeated.Digest())
		changed := original
		changed.Body = other.Body
		isEqual := bytes.Equal(action.AppendJSON(nil, &original), action.AppendJSON(nil, &changed))
		require.Equal(t, isEqual, original.Digest() == changed.Digest())
	})
}

func TestBinaryEncodingMatchesProtoFile(t *testing.T) {
	compiler := protocompile.Compiler{Resolver: &protocompile.SourceResolver{ImportPaths: []string{"../api"}}}
	files, err := compiler.Compile(t.Context(), "action.proto")
	require.NoError(t, err)
	descriptor := files[0].Messages().ByName("ActionBatch")
	rapid.Check(t, func(t *rapid.T) {
		original := drawAction(t)
		original.Time = 0 // the only field whose JSON form differs from that of Protocol Buffers
		expected, actual := dynamicpb.NewMessage(descriptor), dynamicpb.NewMessage(descriptor)
		require.NoError(t, protojson.Unmarshal([]byte(`{"actions":[`+string(action.AppendJSON(nil, &original))+`]}`), expected))
		require.NoError(t, proto.Unmarshal(action.AppendBinary(nil, &original), actual))
		require.True(t, proto.Equal(expected, actual))

		data, err := proto.Marshal(expected)
		require.NoError(t, err)
		decoded, err := action.ParseBinary(data)
		require.NoError(t, err)
		require.Equal(t, []action.Action{original}, decoded)
	})
}

// The tests of the encodings cover a kind only if drawBody generates it.
func TestEveryKindIsGenerated(t *testing.T) {
	generator, isGenerated := rapid.Custom(drawAction), map[action.Kind]bool{}
	for seed := range 2000 {
		isGenerated[generator.Example(seed).Body.Kind()] = true
	}
	for _, kind := range action.ListKinds() {
		require.True(t, isGenerated[kind], kind)
	}
}

func TestAmountsAreFormattedExactly(t *testing.T) {
	for expected, amount := range map[string]struct {
		value int64
		unit  string
	}{
		"1Gi": {1000 << 30, action.UnitMilliBytes}, "1288490188800m": {1288490188800, action.UnitMilliBytes},
		"250m": {250_000, action.UnitMicro}, "2": {2_000_000, action.UnitMicro}, "333333u": {333_333, action.UnitMicro},
	} {
		require.Equal(t, expected, action.FormatAmount(big.NewInt(amount.value), amount.unit))
	}
}
