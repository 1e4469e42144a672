package action_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
)

func TestOnlyABlockWithPermissionsHasFormat6(t *testing.T) {
	binding := &action.PutRoleBinding{Name: "admins"}
	actions := []*action.Action{{Cluster: "a", Version: 1, Replayed: true, Body: &action.Unbind{Pod: "p"}}, {Cluster: "a", Version: 2, PrevVersion: 1, Body: binding}}
	require.False(t, action.HasFormat6Fields(action.AppendBlock(nil, actions)))
	binding.Permissions = []string{"get - pods"}
	require.True(t, action.HasFormat6Fields(action.AppendBlock(nil, actions)))
}

func TestFindGainedPermissionNamesTheUncoveredVerb(t *testing.T) {
	require.Equal(t, "list - pods", action.FindGainedPermission([]string{"get - *"}, []string{"get - secrets", "get,list - pods"}))
	require.Empty(t, action.FindGainedPermission(nil, []string{"get - pods"}), "former is not stated")
}
