package exposure

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPostingListStaysInTenantOrder(t *testing.T) {
	x, random := NewIndex(), rand.New(rand.NewPCG(1, 2))
	var members []*member
	for range 8 * maxChunkLength {
		added := &member{tenant: x.ensureTenant(strconv.Itoa(random.IntN(40)))}
		added.tenant.hash %= 8 // tenants share hashes
		added.id, members = x.membersByID.Add(added), append(members, added)
	}
	slices.SortFunc(members, func(a, b *member) int { return cmp.Or(compareTenants(a.tenant, b.tenant), cmp.Compare(a.id, b.id)) })
	list, isListed := &x.features.Get(universalFeature).members, map[*member]bool{}
	for _, update := range []func(*postingList, posting){x.insertPosting, x.removePosting, x.insertPosting} {
		for _, index := range random.Perm(len(members)) {
			changed := members[index].getPosting()
			update(list, changed)
			isListed[members[index]] = !isListed[members[index]]
			expected := slices.DeleteFunc(slices.Clone(members[index:]), func(m *member) bool { return !isListed[m] })
			require.True(t, slices.Equal(expected, slices.Collect(x.iterateMembers(universalFeature, &changed))))
		}
	}
}
