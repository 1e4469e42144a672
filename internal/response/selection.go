package response

import (
	"cmp"
	"maps"
	"math/big"
	"slices"

	"github.com/to-harbor/plimsoll/api"
)

// maxSearchSteps bounds the charges that the search for the cheapest set of pods examines. It is a covering problem.
const maxSearchSteps = 2_000_000

// charge is a part of a counter's use that ends once all of pods are evicted.
type charge struct {
	pods    []string
	amount  int64
	version int64
	holder  api.Holder
	role    role
}

// demand is a counter whose use must fall by excess.
type demand struct {
	excess  *big.Int
	charges []charge
	// maxPerPod is the most that the eviction of one pod can free. selectPods sets it.
	maxPerPod *big.Int
}

func (d *demand) computeMaxPerPod() {
	sums := map[string]*big.Int{}
	d.maxPerPod = big.NewInt(1)
	for _, added := range d.charges {
		for _, pod := range added.pods {
			sums[pod] = new(big.Int).Add(cmp.Or(sums[pod], new(big.Int)), big.NewInt(added.amount))
			if sums[pod].Cmp(d.maxPerPod) > 0 {
				d.maxPerPod = sums[pod]
			}
		}
	}
}

// countRequiredPods returns a lower bound of the pods that can free amount.
func (d *demand) countRequiredPods(amount *big.Int) int {
	if amount.Sign() <= 0 {
		return 0
	}
	count := new(big.Int).Sub(amount, big.NewInt(1))
	return int(count.Quo(count, d.maxPerPod).Int64()) + 1
}

// cost orders sets of pods: first by their victims, then by their size.
type cost struct{ victimCount, podCount int }

func (c cost) add(other cost) cost {
	return cost{c.victimCount + other.victimCount, c.podCount + other.podCount}
}

func (c cost) isBelow(other cost) bool {
	return cmp.Or(cmp.Compare(c.victimCount, other.victimCount), cmp.Compare(c.podCount, other.podCount)) < 0
}

// search is a depth-first branch and bound. Its first descent is the greedy solution.
type search struct {
	demands    []demand
	isOffender map[string]bool
	selected   map[string]bool
	excluded   map[*charge]bool
	cost       cost

	best      []string
	bestCost  cost
	stepCount int
}

// selectPods returns the cheapest pods whose eviction meets every demand, and whether the search was exhaustive.
// The charges of each demand must add up to its excess.
func selectPods(demands []demand, isOffender map[string]bool) (pods []string, isSmallest bool) {
	s := search{demands: demands, isOffender: isOffender, selected: map[string]bool{}, excluded: map[*charge]bool{}}
	for index := range demands {
		demands[index].computeMaxPerPod()
		slices.SortFunc(demands[index].charges, func(a, b charge) int {
			return cmp.Or(cmp.Compare(s.countVictims(a.pods), s.countVictims(b.pods)), cmp.Compare(b.amount, a.amount),
				cmp.Compare(b.version, a.version), slices.Compare(a.pods, b.pods))
		})
	}
	s.visit()
	return s.best, s.stepCount < maxSearchSteps
}

// countVictims leaves out the selected pods.
func (s *search) countVictims(pods []string) (count int) {
	for _, pod := range pods {
		if !s.isOffender[pod] && !s.selected[pod] {
			count++
		}
	}
	return count
}

func (s *search) listUnselected(pods []string) []string {
	return slices.DeleteFunc(slices.Clone(pods), func(pod string) bool { return s.selected[pod] })
}

// findOpenCharge returns the first undecided charge of the first unmet demand, or nil if all demands are met, and a lower
// bound of the further cost. isFeasible is false if the excluded charges leave a demand that cannot be met.
func (s *search) findOpenCharge() (next *charge, required cost, isFeasible bool) {
	for _, current := range s.demands {
		var missing, available, fromOffenders, amount big.Int
		var first *charge
		missing.Set(current.excess)
		for index := range current.charges {
			examined := &current.charges[index]
			amount.SetInt64(examined.amount)
			switch {
			case !slices.ContainsFunc(examined.pods, func(pod string) bool { return !s.selected[pod] }):
				missing.Sub(&missing, &amount)
			case !s.excluded[examined]:
				available.Add(&available, &amount)
				if s.countVictims(examined.pods) == 0 {
					fromOffenders.Add(&fromOffenders, &amount)
				}
				first = cmp.Or(first, examined)
			}
		}
		s.stepCount += len(current.charges)
		if missing.Cmp(&available) > 0 {
			return nil, required, false
		}
		if missing.Sign() > 0 {
			next = cmp.Or(next, first)
			required.podCount = max(required.podCount, current.countRequiredPods(&missing))
			required.victimCount = max(required.victimCount, current.countRequiredPods(missing.Sub(&missing, &fromOffenders)))
		}
	}
	return next, required, true
}

func (s *search) visit() {
	if s.best != nil && s.stepCount >= maxSearchSteps {
		return
	}
	next, required, isFeasible := s.findOpenCharge()
	if !isFeasible || s.best != nil && !s.cost.add(required).isBelow(s.bestCost) {
		return
	}
	if next == nil {
		s.best, s.bestCost = slices.Sorted(maps.Keys(s.selected)), s.cost
		return
	}
	added, costBefore := s.listUnselected(next.pods), s.cost
	s.cost = s.cost.add(cost{s.countVictims(added), len(added)})
	for _, pod := range added {
		s.selected[pod] = true
	}
	s.visit()
	for _, pod := range added {
		delete(s.selected, pod)
	}
	s.cost = costBefore

	s.excluded[next] = true
	s.visit()
	delete(s.excluded, next)
}
