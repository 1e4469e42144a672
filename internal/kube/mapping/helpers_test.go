package mapping_test

import (
	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/kube/commit"
	"github.com/to-harbor/plimsoll/internal/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/kube/mapping"
)

const gibibyte = 1 << 30

// fixture passes each change of a store to a Mapper.
type fixture struct {
	t      require.TestingT
	store  *kubetest.Store
	mapper *mapping.Mapper
}

func newMapper(edits ...func(*mapping.Options)) *mapping.Mapper {
	options := mapping.NewDefaultOptions()
	for _, edit := range edits {
		edit(&options)
	}
	return mapping.New(options, commit.Scope{Kinds: commit.AllKinds})
}

func newFixture(t require.TestingT, edits ...func(*mapping.Options)) *fixture {
	return &fixture{t: t, store: kubetest.NewStore(), mapper: newMapper(edits...)}
}

// mapEvent returns the validated action of event, with a nil Body if it has none.
func (f *fixture) mapEvent(event commit.Event) action.Action {
	mapped, needsSnapshot := f.mapper.MapEvent(event)
	if needsSnapshot {
		mapped = &f.mapper.BuildSnapshot("test", event.Revision)[0]
	}
	if mapped == nil {
		return action.Action{}
	}
	mapped.Cluster = "test"
	parsed, err := action.ParseBinary(action.AppendBinary(nil, mapped))
	require.NoError(f.t, err)
	require.Equal(f.t, parsed[0].Digest(), mapped.Digest(), "the action is not in canonical form")
	return *mapped
}

func (f *fixture) putObject(object commit.Object) action.Body {
	return f.mapEvent(f.store.CommitChange(watch.Modified, object)).Body
}

func (f *fixture) deleteObject(object commit.Object) action.Body {
	return f.mapEvent(f.store.CommitChange(watch.Deleted, object)).Body
}

func newAmounts(name string, value int64) action.Amounts {
	return action.Amounts{{Name: name, Value: value}}
}
