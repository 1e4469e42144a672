package kube

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/mapping"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// release020Inputs is the text that release 0.2.0 hashes. At its feature version the mapping is equal, so an agent of either
// release continues the chain of the other.
const release020Inputs = "%d {TenantLabels:%v DedicatedLabel:%v SystemNamespaces:%v PodCIDRs:%v IgnoredResources:%v HAMiMemoryFactor:%v " +
	"OwnCounters:%+v ServerMinorVersion:0} {Identity:%v ServerMinorVersion:%v Unreadable:%v} %q"

func (c *connection) GetFingerprint() uint64 {
	o := &c.Options
	version, kinds := mapping.GetVersion(o.FeatureVersion), (&adapters.Options{FeatureVersion: o.FeatureVersion}).ListKinds()
	inputs := fmt.Appendf(nil, "%d %+v %+v %q", version, c.Options, c.scope, kinds)
	if o.FeatureVersion == feature.Release020 {
		inputs = fmt.Appendf(nil, release020Inputs, version, o.TenantLabels, o.DedicatedLabel, o.SystemNamespaces, o.PodCIDRs, o.IgnoredResources,
			o.HAMiMemoryFactor, o.OwnCounters, c.scope.Identity, c.scope.ServerMinorVersion, c.scope.Unreadable, kinds)
	}
	return xxh3.Hash(inputs) | 1
}

// storedInputs is the JSON document of EncodeFlags. Release 0.2.0 writes and reads only the Options.
type storedInputs struct {
	adapters.Options
	FeatureVersion     feature.Version `json:"feature_version"`
	ServerMinorVersion int             `json:"server_minor_version,omitempty"`
	// Unreadable is nil if it is unknown.
	Unreadable map[string]string `json:"unreadable,omitzero"`
}

func (c *connection) EncodeFlags() string {
	inputs := storedInputs{Options: c.Options, FeatureVersion: c.Options.FeatureVersion, ServerMinorVersion: c.scope.ServerMinorVersion}
	unreadable := map[string]string{}
	maps.Copy(unreadable, c.scope.Unreadable)
	for _, inputs.Unreadable = range []map[string]string{unreadable, nil} {
		// storedInputs has only values that JSON can encode.
		encoded, _ := json.Marshal(inputs)
		if quoted, _ := json.Marshal(string(encoded)); len(quoted) <= stream.MaxFlagBytes {
			return string(encoded)
		}
	}
	return ""
}

func (s *state) MayEndWithUnreadCommit(ctx context.Context, formerFlags string) bool {
	var former storedInputs
	if json.Unmarshal([]byte(formerFlags), &former) != nil {
		return false
	}
	return slices.ContainsFunc(s.listFollowedKinds(), func(kind *commit.Kind) bool {
		if former.Unreadable[kind.String()] == "" {
			return false
		}
		digest, err := readDigest(ctx, s.connection.Store, kind, max(1, s.revision-1))
		return err != nil || digest.Sum != s.computeKindDigest(kind)
	})
}

func (c *connection) WithFlags(encoded string) stream.Connection {
	inputs := storedInputs{FeatureVersion: feature.Release020}
	if err := json.Unmarshal([]byte(encoded), &inputs); err != nil {
		return c
	}
	former := *c
	former.Options = inputs.Options
	former.Options.OwnCounters, former.Options.FeatureVersion = c.Options.OwnCounters, inputs.FeatureVersion
	// A restored cell can be back at a feature version that lacks the bodies of the former mapping.
	if !c.Options.FeatureVersion.Has(feature.Gate(inputs.FeatureVersion)) {
		return c
	}
	former.scope.ServerMinorVersion = cmp.Or(inputs.ServerMinorVersion, c.scope.ServerMinorVersion)
	// A kind that has become readable can be left out, but one that has become unreadable must change the fingerprint.
	former.scope.Unreadable = map[string]string{}
	maps.Copy(former.scope.Unreadable, c.scope.Unreadable)
	maps.Copy(former.scope.Unreadable, inputs.Unreadable)
	kinds := former.Options.ListKinds()
	for _, kind := range kinds {
		// During an upgrade of the control plane, the chain can come from a newer API server.
		if former.scope.IsReadable(kind) && !c.scope.HasKind(kind) {
			former.scope.Unreadable[kind.String()] = commit.FormatUnservedKind(kind)
		}
	}
	maps.DeleteFunc(former.scope.Unreadable, func(name, _ string) bool {
		return !slices.ContainsFunc(kinds, func(kind *commit.Kind) bool { return kind.String() == name })
	})
	return &former
}
