package recording_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/engine/offline/recording"
)

func TestOpenBugFirstDuplicateDecidesWhetherAnExceptionApplies(t *testing.T) {
	const node = `{"cluster":"c","version":1,"put_node":{"name":"a"}}`
	formatBind := func(commitTime string) string {
		return `{"cluster":"c","version":2,"time":"` + commitTime + `","bind":{"pod":"p","namespace":"n","node":"a","requests":{"cpu":1}}}`
	}
	before, after := formatBind("2020-01-01T11:59:59Z"), formatBind("2020-01-01T12:00:01Z")
	require.NotEqual(t, listViolations(t, []string{node, before, after}, recording.Options{}), listViolations(t, []string{node, after, before}, recording.Options{}),
		"the bug is fixed: make this an ordinary test, and remove its known issue")
	t.Skip("expected failure")
}
