package adapters_test

import (
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

const gibibyte = 1 << 30

// fixture is a cluster in which each commit gives at most one change besides the coverage.
type fixture struct {
	*kubetest.Cluster
	t require.TestingT
}

func newFixture(t require.TestingT, edits ...func(*adapters.Options)) *fixture {
	return &fixture{kubetest.NewCluster(t, edits...), t}
}

func (f *fixture) putObject(object commit.Object) action.Body {
	return f.getOnlyChange(f.MapPut(object))
}

func (f *fixture) deleteObject(object commit.Object) action.Body {
	return f.getOnlyChange(f.MapDelete(object))
}

func (f *fixture) getOnlyChange(changes []action.Body) action.Body {
	if len(changes) == 0 {
		return nil
	}
	require.Len(f.t, changes, 1)
	return changes[0]
}

func newAmounts(name string, value int64) action.Amounts {
	return action.Amounts{{Name: name, Value: value}}
}

func drawOne[T any](t *rapid.T, values ...T) T { return rapid.SampledFrom(values).Draw(t, "value") }
