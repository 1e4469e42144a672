package incident

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alertcodec/alerttest"
)

// The generator fills every field, so this fails if a description comes to need one that a detailSource lacks.
func TestRecurringMemberHasTheDetailsOfItsLastAlert(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var list, frozen memberList
	var expected, expectedFrozen [][]string
	listDetails := func(l *memberList) (details [][]string) {
		for _, member := range l.listMembers() {
			details = append(details, slices.Concat(member.Details))
		}
		return details
	}
	deferredCount := 0
	for seed := range uint64(1000) {
		member, index := Member{alert: new(api.Alert), evidence: new(api.Evidence)}, random.IntN(len(expected)+1)
		generator := alerttest.NewGenerator(seed)
		generator.Fill(member.alert)
		generator.Fill(member.evidence)
		if seed%10 == 0 {
			member = Member{Details: []string{"a problem of the checking"}}
		}
		if index == len(expected) {
			expected = append(expected, nil)
		}
		hasDetails := random.IntN(8) > 0
		if expected[index] = nil; hasDetails {
			expected[index] = slices.Concat(member.listDetails())
		}
		list.setMember(index, &member, hasDetails)
		require.LessOrEqual(t, len(list.getDetailSource(index)), maxDetailSourceBytes)
		if list.getDetailSource(index) != nil {
			deferredCount++
		}
		switch random.IntN(10) {
		case 0:
			removed := &list.slots[index]
			list.removeSlots(func(slot *memberSlot) bool { return slot == removed })
			expected = slices.Delete(expected, index, index+1)
		case 1:
			frozen, expectedFrozen = list.clone(), slices.Clone(expected)
		}
		require.Equal(t, slices.Concat(expected), listDetails(&list), "seed %d", seed)
		require.Equal(t, slices.Concat(expectedFrozen), listDetails(&frozen), "seed %d", seed)
	}
	require.Greater(t, deferredCount, 100)
}
