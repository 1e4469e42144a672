package action_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
)

func TestRemovalHasTheKeyOfItsObject(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		object := drawBody(t, inSnapshot)
		key, removal := action.GetKey(object), action.NewRemoval(object)
		require.Equal(t, object.Kind(), key.Kind)
		require.Equal(t, key, action.GetKey(removal))
		require.NoError(t, action.NormalizeBody(removal))
	})
}

func TestClonedBodyIsEqual(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, second := drawAction(t), drawAction(t)
		require.True(t, action.AreBodiesEqual(first.Body, action.CloneBody(first.Body)))
		other := first
		other.Body = second.Body
		require.Equal(t, first.Digest() == other.Digest(), action.AreBodiesEqual(first.Body, second.Body))
	})
}
