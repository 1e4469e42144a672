package adapters

import (
	"errors"
	"fmt"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// This file bounds what one call of a function costs, and the sum for one tenant. Costs are counted and never timed, so that every
// agent decides alike. See journal/object-limits.md.

// cost has what a call leaves in memory, in units of about a byte, and its work, in units of a few nanoseconds.
type cost struct{ size, work int }

const (
	// elementUnits is the work for one element of a list in an object.
	elementUnits = 64
	// The sizes of a read, of a publication or gap, and of a body or one of its charges, which every node of the cell keeps too.
	readUnits        = 64
	publicationUnits = 256
	bodyUnits        = 1024
)

// costTier lets slotCount objects of each tenant, the first by kind and name, exceed the limit of the tier before it.
type costTier struct {
	limit     cost
	slotCount int
}

var (
	// ordinaryLimit applies to any number of a tenant's objects.
	ordinaryLimit = cost{size: 1 << 17, work: 1 << 21}
	costTiers     = [...]costTier{{cost{size: 1 << 20, work: 1 << 22}, 256}, {cost{size: 1 << 23, work: 1 << 24}, 8}}
	// release030Limit applies to a tenant's objects before feature.ObjectLimits. Release 0.3.0 has no limit, and stalls beyond it.
	release030Limit = cost{size: 1 << 26, work: 1 << 28}
	// platformLimit applies to what belongs to no namespace or to a system one, such as a pool of 100,000 devices.
	platformLimit = cost{size: 1 << 29, work: 1 << 30}
)

// errLimitExceeded is the value of the panic that ends a call.
var errLimitExceeded = errors.New("they exceed the limits of what one object or tenant may cost")

type slotRequest struct {
	// key is that of slotGrants.
	key       string
	slotCount int
}

var (
	// slotRequests maps a tier and a tenant to the objects that need a slot in it, and slotGrants has those that get one.
	slotRequests = NewIndex[slotRequest]("requests for a cost tier")
	slotGrants   = NewIndex[struct{}]("grants of a cost tier")
)

func init() {
	register(Adapter{Name: "the limits of a tenant's objects", Gate: feature.ObjectLimits, Handlers: []Handler{
		OnIndexKey(slotRequests, func(c *Context, _ string, requests []slotRequest) {
			for _, request := range requests[:min(len(requests), requests[0].slotCount)] {
				slotGrants.Publish(c, request.key, struct{}{})
			}
		}),
	}})
}

// budget is the part of a Context that counts costs.
type budget struct {
	spent, limit cost
	// tierCount is the number of costTiers that the running function has entered, and requestCount the most that any has requested.
	tierCount, requestCount int
}

func (b *budget) hasRoom(size int) bool {
	return b.spent.size+size <= b.limit.size && b.spent.work+size <= b.limit.work
}

func hasObjectLimits(c *Context) bool { return c.Options.FeatureVersion.Has(feature.ObjectLimits) }

// HasPortSets implements reachability.Meter.
func (c *Context) HasPortSets() bool { return c.Options.FeatureVersion.Has(feature.PortSets) }

// ChargeWork must precede work that can grow faster than the object, such as a loop within a loop. Indexes, bodies and gaps charge
// for themselves. It ends the call if that exceeds its limit.
func (c *Context) ChargeWork(units int) {
	c.budget.spent.work += units
	for !c.budget.hasRoom(0) {
		c.raiseLimit()
	}
}

// chargeSize is ChargeWork for something that stays in memory.
func (c *Context) chargeSize(units int) {
	c.budget.spent.size += units
	c.ChargeWork(units)
}

// raiseLimit panics with errLimitExceeded if the running function has its highest limit.
func (c *Context) raiseLimit() {
	b := &c.budget
	if b.tierCount == len(costTiers) {
		panic(errLimitExceeded)
	}
	if c.namespace == "" || slices.Contains(c.Options.SystemNamespaces, c.namespace) {
		b.limit, b.tierCount = platformLimit, len(costTiers)
		return
	}
	if !hasObjectLimits(c) {
		b.limit, b.tierCount = release030Limit, len(costTiers)
		return
	}
	tier := costTiers[b.tierCount]
	b.tierCount++
	request := slotRequest{fmt.Sprintf("%d/%s/%s", b.tierCount, c.Group, c.Subject), tier.slotCount}
	if b.requestCount < b.tierCount {
		b.requestCount = b.tierCount
		payer := FormatPayer(c.State.ListValues, c.namespace)
		c.Output.Publications = append(c.Output.Publications, Publication{slotRequests.id, fmt.Sprintf("%d/%s", b.tierCount, payer), request})
	}
	if !c.State.HasValue(slotGrants.id, request.key) {
		panic(errLimitExceeded)
	}
	b.extendLimit(tier.limit)
}

func (b *budget) extendLimit(limit cost) {
	b.limit = cost{size: max(b.limit.size, limit.size), work: max(b.limit.work, limit.work)}
}

// allowForPlatformRules extends the limit of a call that applies termCount terms of the platform's policies. They multiply its cost,
// and the tenant did not write them.
func (c *Context) allowForPlatformRules(termCount int) {
	const maxSizeFactor, maxWorkFactor = 8, 32
	c.budget.extendLimit(cost{size: ordinaryLimit.size * min(1+termCount, maxSizeFactor), work: ordinaryLimit.work * min(1+termCount, maxWorkFactor)})
}

// FormatPayer returns the tenant of namespace, or a name of its own if it has none. listValues is like State.ListValues.
func FormatPayer(listValues func(*IndexID, string) []any, namespace string) string {
	if owner := GetOwner(listValues, namespace); owner != "" {
		return owner
	}
	return "/" + namespace
}

// computeBodySize counts the lists that can be a product of those in an object.
func computeBodySize(body action.Body) int {
	size := bodyUnits
	switch typed := body.(type) {
	case *action.PutCharges:
		for _, charge := range typed.Charges {
			size += bodyUnits + len(charge.Counter) + len(charge.Amounts)*readUnits
		}
	case *action.PutRoleBinding:
		for _, permission := range typed.Permissions {
			size += len(permission)
		}
	case *action.PutPolicy:
		for _, selector := range typed.FromNamespaces {
			size += (1 + len(selector.MatchLabels)) * readUnits
			for _, expression := range selector.MatchExpressions {
				size += (1 + len(expression.Values)) * readUnits / 2
			}
		}
	}
	return size
}
