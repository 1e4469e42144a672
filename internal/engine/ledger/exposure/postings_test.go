package exposure

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/offheap"
)

func TestPostingListStaysInTenantOrder(t *testing.T) {
	heap := offheap.NewHeap()
	defer heap.Hold()()
	x, random := NewIndex(heap, 1), rand.New(rand.NewPCG(1, 2))
	var members []*Member
	for range 8 * maxChunkLength {
		added := offheap.New[Member](heap)
		added.tenant = x.ensureTenant(heap.Intern(strconv.Itoa(random.IntN(40))))
		added.tenant.hash %= 8 // tenants share hashes
		added.id, members = x.membersByID.Add(heap, added), append(members, added)
	}
	slices.SortFunc(members, func(a, b *Member) int { return cmp.Or(compareTenants(a.tenant, b.tenant), cmp.Compare(a.id, b.id)) })
	list, isListed := &x.features.Get(universalFeature).members, map[*Member]bool{}
	for _, update := range []func(*postingList, posting){x.insertPosting, x.removePosting, x.insertPosting} {
		for _, index := range random.Perm(len(members)) {
			changed := members[index].getPosting()
			update(list, changed)
			isListed[members[index]] = !isListed[members[index]]
			expected := slices.DeleteFunc(slices.Clone(members[index:]), func(m *Member) bool { return !isListed[m] })
			require.True(t, slices.Equal(expected, slices.Collect(x.iterateMembers(universalFeature, &changed))))
		}
	}
}
