package kubetest

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/kubernetes/scheme"
	"sigs.k8s.io/yaml"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/mapping"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// ClusterName is the name in the actions of a Cluster.
const ClusterName = "test"

// Cluster passes each commit of a Store through a mapping.Mapper to a ledger.
type Cluster struct {
	Store  *Store
	Mapper *mapping.Mapper
	Ledger *ledger.Ledger
	// Output is that of the last event or snapshot that the ledger got.
	Output ledger.Output

	t require.TestingT
	// revision is that of the last event.
	revision int64
}

// NewMapper returns an empty Mapper that can read every kind, with the default options after edits.
func NewMapper(edits ...func(*adapters.Options)) *mapping.Mapper {
	options := adapters.NewDefaultOptions()
	for _, edit := range edits {
		edit(&options)
	}
	return mapping.New(options, commit.Scope{ServerMinorVersion: ServerMinorVersion}, stream.History{})
}

// NewCluster returns an empty cluster, whose ledger has had its first snapshot.
func NewCluster(t require.TestingT, edits ...func(*adapters.Options)) *Cluster {
	return NewClusterOf(t, NewMapper(edits...))
}

// NewClusterOf is NewCluster for a mapper that may have loaded objects, and has not finished loading.
func NewClusterOf(t require.TestingT, mapper *mapping.Mapper) *Cluster {
	c := &Cluster{t: t, Store: NewStore(), Mapper: mapper, Ledger: ledger.New(ClusterName, ledger.Options{})}
	mapper.FinishLoading()
	c.ApplySnapshot()
	return c
}

// MapEvent returns the action of event with its parts joined, or one with a nil Body. It checks that each part is valid.
// The ledger does not get it.
func (c *Cluster) MapEvent(event commit.Event) (joined action.Action) {
	c.revision = event.Revision
	parts := c.Mapper.MapEvent(event)
	var changes []action.Body
	for _, joined = range parts {
		joined.Cluster = ClusterName
		parsed, err := action.ParseJSONLines(action.AppendJSON(nil, &joined))
		require.NoError(c.t, err)
		require.Equal(c.t, parsed[0].Digest(), joined.Digest(), "the action is not in canonical form")
		changes = append(changes, ListChanges(joined.Body)...)
	}
	if len(parts) > 1 {
		joined.Body = &action.Transaction{Parts: 1, Changes: changes}
	}
	return joined
}

// ApplyEvent returns the alert of event, or one without rules.
func (c *Cluster) ApplyEvent(event commit.Event) api.Alert { return c.applyAction(c.MapEvent(event)) }

// ApplySnapshot passes a snapshot of the mapper to the ledger, and returns its alert, or one without rules.
func (c *Cluster) ApplySnapshot() api.Alert {
	snapshot := &action.Snapshot{Parts: 1, Objects: c.Mapper.ListObjects(), Coverage: c.Mapper.ListCoverageGaps(), OmittedSources: c.Mapper.ListOmittedSources()}
	return c.applyAction(action.Action{Cluster: ClusterName, Version: c.revision + 1, Body: snapshot})
}

func (c *Cluster) applyAction(mapped action.Action) api.Alert {
	c.Output = ledger.Output{}
	if mapped.Body != nil {
		c.Output = c.Ledger.Apply([]*action.Action{&mapped}, time.Time{})
	}
	if len(c.Output.Alerts) > 0 {
		return c.Output.Alerts[0]
	}
	return api.Alert{}
}

// RequirePut creates or replaces object, and requires that this breaks exactly expectedRules.
func (c *Cluster) RequirePut(object commit.Object, expectedRules ...api.Rule) {
	c.requireRules(c.ApplyEvent(c.Store.CommitChange(watch.Modified, object)), expectedRules)
}

// RequireDelete is RequirePut for a deletion.
func (c *Cluster) RequireDelete(object commit.Object, expectedRules ...api.Rule) {
	c.requireRules(c.ApplyEvent(c.Store.CommitChange(watch.Deleted, object)), expectedRules)
}

// RequireSnapshot is RequirePut for a snapshot.
func (c *Cluster) RequireSnapshot(expectedRules ...api.Rule) {
	c.requireRules(c.ApplySnapshot(), expectedRules)
}

func (c *Cluster) requireRules(alert api.Alert, expectedRules []api.Rule) {
	require.ElementsMatch(c.t, expectedRules, alert.Rules, alert.Summary)
}

// MapPut creates or replaces object, and returns the changes of its action without the coverage.
func (c *Cluster) MapPut(object commit.Object) []action.Body {
	return c.mapChange(watch.Modified, object)
}

// MapDelete is MapPut for a deletion.
func (c *Cluster) MapDelete(object commit.Object) []action.Body {
	return c.mapChange(watch.Deleted, object)
}

func (c *Cluster) mapChange(eventType watch.EventType, object commit.Object) []action.Body {
	changes := ListChanges(c.MapEvent(c.Store.CommitChange(eventType, object)).Body)
	return slices.DeleteFunc(changes, func(body action.Body) bool { return body.Kind() == action.KindPutCoverage })
}

// FormatCoverage returns the reasons of the coverage gaps, one on each line.
func (c *Cluster) FormatCoverage() string {
	var text strings.Builder
	for _, gap := range c.Mapper.ListCoverageGaps() {
		fmt.Fprintln(&text, gap.Reason)
	}
	return text.String()
}

// ListChanges returns the changes of a transaction, or any other body alone. body may be nil.
func ListChanges(body action.Body) []action.Body {
	switch typed := body.(type) {
	case nil:
		return nil
	case *action.Transaction:
		return slices.Clone(typed.Changes)
	default:
		return []action.Body{body}
	}
}

// ParseObject converts YAML or JSON to a built-in object, or for any other kind to an unstructured one.
func ParseObject(t require.TestingT, manifest string) commit.Object {
	content, err := yaml.YAMLToJSON([]byte(manifest))
	require.NoError(t, err)
	object, _, err := scheme.Codecs.UniversalDeserializer().Decode(content, nil, nil)
	if runtime.IsNotRegisteredError(err) {
		object, _, err = unstructured.UnstructuredJSONScheme.Decode(content, nil, nil)
	}
	require.NoError(t, err)
	return object.(commit.Object)
}
