package adapters

import (
	"crypto/sha256"
	"fmt"
	"slices"

	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/internal/engine/reachability"
)

// An open sender is limited if the rules that name no label of the receiver allow only some connections, such as those to port 443.
// A grant from each to every receiver would be quadratic. So the answer to a senderQuery groups them by those connections, and a
// receiver tests each group once. Their other rules are grants. Beyond any bound here, a sender counts as sending everything.

const (
	// maxLimitCost bounds the work for one pass over a sendLimit, which is about 40 peers or 500 ranges of ports.
	maxLimitCost = 1 << 11
	// maxSenderGroups bounds the groups in a senderSummary.
	maxSenderGroups = 64
	// maxFilterCost bounds the work of one senderFilter. Other tenants cause it, so it is well below ordinaryLimit.
	maxFilterCost = 1 << 19
)

// sendLimit has at least the connections of a limited sender that are in none of its grants. Their subject is the receiver.
type sendLimit struct {
	// key is equal for equal regions.
	key    string
	region reachability.Region
}

type senderGroup struct {
	limit sendLimit
	// members has the names and tenants of up to maxOpenSenders+1 namespaces.
	members [][2]string
}

// sendLimits maps each limited sender to its exact limit and to that of its ports alone, as far as they are small enough.
var sendLimits = NewIndex[[]sendLimit]("limits of open senders")

// publishSendLimits takes the open connections of the sender namespace, and reports whether they limit it.
func publishSendLimits(c *Context, namespace string, open reachability.Region) (isLimited bool) {
	var limits []sendLimit
	for _, region := range []reachability.Region{open, open.ProjectPorts(c)} {
		if region.ComputeCost() <= maxLimitCost && !region.HasUnconstrainedBox() {
			c.chargeSize(4 * region.ComputeCost())
			limits = append(limits, sendLimit{digestRegion(region), region.Reverse()})
		}
	}
	if len(limits) > 0 {
		sendLimits.Publish(c, namespace, limits)
	}
	return len(limits) > 0
}

func digestRegion(region reachability.Region) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%#v", region)))
}

// addOpenSender adds namespace to the group of its first limit that fits, or else to s.open. Senders often differ only in the labels
// of their pods, so half of the groups are reserved for their last limits.
func (s *senderSummary) addOpenSender(namespace *sender) {
	members := &s.open
	for limitIndex, limit := range namespace.limits {
		index := slices.IndexFunc(s.groups, func(group senderGroup) bool { return group.limit.key == limit.key })
		if index < 0 && (len(s.groups) < maxSenderGroups/2 || len(s.groups) < maxSenderGroups && limitIndex == len(namespace.limits)-1) {
			index, s.groups = len(s.groups), append(s.groups, senderGroup{limit: limit})
		}
		if index >= 0 {
			members = &s.groups[index].members
			break
		}
	}
	if len(*members) <= maxOpenSenders {
		*members = append(*members, [2]string{namespace.name, namespace.tenant})
	}
}

// senderFilter finds the limited senders that have a connection in allowed, which is ingress of namespace.
type senderFilter struct {
	namespace string
	allowed   reachability.Region
	// receiver is the pod that allowed is bound to, or nil.
	receiver *corev1.Pod
	// ports and portsKey are set by the first querySenders.
	ports    reachability.Region
	portsKey string
	// allowedCost caches that of a pass over allowed.
	allowedCost, spentCost int
	// common maps the key of a limit to the result of intersectLimit. The receiver's labels are set with its first element.
	common                     map[string]reachability.Region
	namespaceLabels, podLabels map[string]string
}

// spendCost reports whether cost fits within maxFilterCost, and if so counts it.
func (f *senderFilter) spendCost(cost int) bool {
	if f.spentCost+cost > maxFilterCost {
		return false
	}
	f.spentCost += cost
	return true
}

// intersectLimit returns the senders' namespaces for which limit may permit a connection of f.allowed.
func (f *senderFilter) intersectLimit(c *Context, limit sendLimit) reachability.Region {
	if common, found := f.common[limit.key]; found {
		return common
	}
	if f.allowedCost == 0 {
		f.allowedCost = f.allowed.ComputeCost()
	}
	if !f.spendCost(len(limit.region)*f.allowedCost + (2+len(f.allowed))*limit.region.ComputeCost()) {
		return reachability.AllConnections
	}
	if f.common == nil {
		f.common = map[string]reachability.Region{}
		f.namespaceLabels, _ = namespaceLabels.Get(c, f.namespace)
		if f.receiver != nil {
			f.podLabels = getPolicyLabels(c, f.receiver)
		}
	}
	region := limit.region.Bind(reachability.Unmetered, reachability.SubjectNamespace, f.namespaceLabels)
	if f.receiver != nil {
		region = region.Bind(reachability.Unmetered, reachability.SubjectPod, f.podLabels)
	}
	common, isComplete := f.allowed.Intersect(reachability.Unmetered, region)
	if common = common.Project(reachability.Unmetered, reachability.PeerNamespace); !isComplete {
		common = reachability.AllConnections
	}
	f.common[limit.key] = common
	return common
}

// selectMembers returns the members of groups that may have a connection, and reports whether it has omitted another tenant than owner.
// It stops once they are more than maxOpenSenders.
func (f *senderFilter) selectMembers(c *Context, groups []senderGroup, owner string) (selected [][2]string, hasOmitted bool) {
	isForeign := func(member [2]string) bool { return member[1] != owner }
	for _, group := range groups {
		switch common := f.intersectLimit(c, group.limit); {
		case len(selected) > maxOpenSenders:
		case len(common) == 0:
			hasOmitted = hasOmitted || len(group.members) > maxOpenSenders || slices.ContainsFunc(group.members, isForeign)
		case len(group.members) > maxOpenSenders || common.HasUnconstrainedBox():
			selected = append(selected, group.members...)
		default:
			for _, member := range group.members {
				if !isForeign(member) || f.mayMatchSender(c, common, member[0]) {
					selected = append(selected, member)
				} else {
					hasOmitted = true
				}
			}
		}
	}
	return selected, hasOmitted
}

// mayMatchSender reports whether common, which constrains only the sender's namespace, may have the namespace name.
func (f *senderFilter) mayMatchSender(c *Context, common reachability.Region, name string) bool {
	// The read stays in memory, so it counts as much against maxFilterCost as it does against the size of ordinaryLimit.
	if !f.spendCost(common.ComputeCost() + readUnits*ordinaryLimit.work/ordinaryLimit.size) {
		return true
	}
	labels, _ := namespaceLabels.Get(c, name)
	return len(common.Bind(reachability.Unmetered, reachability.PeerNamespace, labels)) > 0
}
