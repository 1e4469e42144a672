package adapters

import (
	"net/netip"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// Options is the part of the agent's flags that affects the adapters.
type Options struct {
	// TenantLabels are the namespace labels that name the owner. The first non-empty one applies.
	TenantLabels []string
	// DedicatedLabel is the label of a node or ResourceSlice that dedicates it to a tenant.
	DedicatedLabel string
	// SystemNamespaces are trusted, and must have no owner.
	SystemNamespaces []string
	// PodCIDRs are pod address ranges in addition to the spec.podCIDRs of the nodes.
	PodCIDRs []netip.Prefix
	// IgnoredResources are pod requests that are not charged to nodes.
	IgnoredResources []string
	// HAMiMemoryFactor is the memoryFactor of HAMi's scheduler, or 0 to infer it from pods.
	HAMiMemoryFactor uint32
	// OwnCounters is no flag: the agent reads it from the cell.
	OwnCounters []config.OwnCounter `json:"-"`
	// ServerMinorVersion is that of the API server, such as 34. It is no flag: the agent reads it.
	ServerMinorVersion int `json:"-"`
	// FeatureVersion is active in the cell, and limits the bodies and fields that an adapter may produce. It is no flag: the
	// agent reads it from the cell.
	FeatureVersion feature.Version `json:"-"`
}

// Well-known labels and annotations.
const (
	TenantLabel        = "plimsoll.io/tenant"
	CapsuleTenantLabel = "capsule.clastix.io/tenant"
	// PublicAnnotation, with the value "true", marks a policy of the platform that is meant to admit other tenants.
	PublicAnnotation = "plimsoll.io/public"
)

// NewDefaultOptions returns the defaults of the flags. Capsule's label comes first, because its webhook protects it
// and lets a tenant set any other.
func NewDefaultOptions() Options {
	return Options{
		TenantLabels:     []string{CapsuleTenantLabel, TenantLabel},
		DedicatedLabel:   TenantLabel,
		SystemNamespaces: []string{"kube-system", "kube-public", "kube-node-lease"},
	}
}

// State is what a Context reads. Each method records that the running function depends on its result.
type State interface {
	// ListValues returns the values of key, in an order that depends only on who published them.
	ListValues(index *IndexID, key string) []any
	// GetFirstValue returns the first result of ListValues, or nil.
	GetFirstValue(index *IndexID, key string) any
	// GetRetainedValue returns the encoded last value of key, for which GetFirstValue has just returned nil.
	GetRetainedValue(index *IndexID, key string) (value string, found bool)
	// HasValue reports whether ListValues is not empty.
	HasValue(index *IndexID, key string) bool
	// HasClockReached reports whether any pod has had a creationTimestamp at or after unixSeconds. That is the API server's
	// clock as far as the store shows it.
	HasClockReached(unixSeconds int64) bool
	// GetFilter returns the union of every Output.FilterBits so far, including those of earlier agents.
	GetFilter() Filter
	// IsReadable reports whether the agent can read kind.
	IsReadable(kind *commit.Kind) bool
	// GetUnreadableCause returns why it cannot, or "".
	GetUnreadableCause(kind *commit.Kind) string
	// GetReadKinds returns the kinds that the agent or an earlier one has been able to read.
	GetReadKinds() KindSet
}

// Output is everything that the functions of all adapters contribute for one object or one index key.
type Output struct {
	Contributions []Contribution
	Events        []Event
	Publications  []Publication
	Gaps          []Gap
	FilterBits    Filter
	// Placeholders follow Contributions. They have the ledger keep what it has under their keys, and are never sent.
	Placeholders []Contribution
}

// Event is a body that states no object, and is sent by the commit that removes the object with the key Removed.
type Event struct {
	Removed action.Key
	Body    action.Body
}

// Contribution is one body, as a snapshot lists it.
type Contribution struct {
	Body action.Body
	// Source, unless it is nil, supplies a body that is too large to build at each commit. Body then only identifies it, and
	// Restate is called for each new Source.
	Source BodySource
	// Restate, unless it is nil, returns the body to send when a commit has changed Body, or nil to send
	// none. A Transaction stands for its changes, of which the last is the principal one. previous is the Contribution before the commit, with a nil Body if there was none. isOwnCommit reports that
	// the commit wrote the object itself, or a publisher of the index key, and not something else that was read.
	// It is not called for a body that takes over from another subject's without having been evaluated.
	// Restate must be pure too. Without it, a
	// PutCharges that changes at another object's commit is sent as Existing, and any other body as it is.
	Restate func(previous Contribution, isOwnCommit bool) action.Body
	// BlamesAnyCommit sends a PutCharges without Restate as Existing only at the commit that gives a namespace an owner.
	BlamesAnyCommit bool
}

// BodySource builds the body of a Contribution for a snapshot.
type BodySource interface{ BuildBody() action.Body }

// Publication is one value of an index.
type Publication struct {
	Index *IndexID
	Key   string
	Value any
}

// Gap is something that is not checked.
type Gap struct {
	Reason string
	// Example names an object that is affected, if any. The gaps of one Reason are stated once, with a few examples.
	Example string
	// Rules is as in action.CoverageGap.
	Rules []api.Rule
	// OmittedKinds names the kinds whose objects exist, but cannot be listed, or single such objects. A gap without a Reason has only these.
	OmittedKinds []string
	// IsUnevaluated reports the gap of an object whose functions have failed.
	IsUnevaluated bool
}

// Context is the input and the output of one call of an adapter's function.
type Context struct {
	Options *Options
	State   State
	// Group is the name of the kind or of the index.
	Group string
	// Subject is "namespace/name" or "name" of the object, or the index key.
	Subject string
	// Kind is that of the object, or nil.
	Kind   *commit.Kind
	Output Output
	// Memo is kept from one call for an index key to the next. It may make a call faster, and must not change its output.
	Memo any

	// namespace is that of the object or the index key, or empty.
	namespace string
	budget    budget
}

// Emit contributes body, which is one that a snapshot can list. Once no call emits a body with its identifier, the agent
// sends its removal. If several calls emit one identifier, that of the first Subject applies. An invalid body, such as
// one with an overlong name from an annotation, becomes a coverage gap. The caller must not modify body afterwards.
func (c *Context) Emit(body action.Body) {
	if c.Kind != nil && !c.Kind.IsRequired() && keepsCharges(c) {
		switch body := body.(type) {
		case *action.PutCounter:
			body.Source = c.Kind.String()
		case *action.PutCharges:
			body.Source = c.Kind.String()
		}
	}
	c.Contribute(Contribution{Body: body})
}

// Contribute is Emit for a body whose changes need more than to be sent as they are.
func (c *Context) Contribute(contribution Contribution) {
	size := computeBodySize(contribution.Body)
	// The charge may end the call. If it does not, the body takes precedence.
	if !c.budget.hasRoom(size) {
		c.KeepBody(contribution.Body)
	}
	c.chargeSize(size)
	c.Output.Contributions = append(c.Output.Contributions, contribution)
}

// EmitAtRemoval sends event if this commit ends the body with the key removed.
func (c *Context) EmitAtRemoval(removed action.Key, event action.Body) {
	c.Output.Events = append(c.Output.Events, Event{Removed: removed, Body: event})
}

// AddGap states that something is not checked. rules raise no alert in the whole cluster, so they are rarely right for
// a fault of one object. reason must not depend on text that a tenant can vary freely.
func (c *Context) AddGap(reason string, rules ...api.Rule) {
	c.addGap(Gap{Reason: reason, Rules: rules})
}

// AddObjectGap is AddGap for a fault of this object, such as an annotation that cannot be parsed. reason must not name
// the object: the agent appends the first few subjects that have it.
func (c *Context) AddObjectGap(reason string) { c.AddExampleGap(reason, c.Subject) }

// AddExampleGap is AddObjectGap with another example than the object, such as a resource name.
func (c *Context) AddExampleGap(reason, example string) {
	c.addGap(Gap{Reason: reason, Example: example})
}

func (c *Context) addGap(gap Gap) {
	c.chargeSize(publicationUnits + len(gap.Example))
	c.Output.Gaps = append(c.Output.Gaps, gap)
}
