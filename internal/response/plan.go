package response

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

const (
	// maxPruningTrials bounds the copies of the ledger on which a plan is tried without one of its pods.
	maxPruningTrials = 32
	// maxPlannedConditions bounds the memory of a plan. Plan.UnlistedCount includes the further conditions.
	maxPlannedConditions = 20_000
)

// Plan is the cordons and evictions for one incident, with their outcome in the ledger.
type Plan struct {
	// ID is a digest of Incident, Cordons and the UIDs of Evictions.
	ID       string `json:"id"`
	Incident string `json:"incident"`
	// Cluster and Version identify the ledger on which the plan was evaluated.
	Cluster    string      `json:"cluster"`
	Version    int64       `json:"version"`
	Cordons    []string    `json:"cordons,omitempty"`
	Evictions  []Pod       `json:"evictions,omitempty"`
	Conditions []Condition `json:"conditions,omitempty"`
	// IsSmallest is false if a search ended at its bound.
	IsSmallest bool `json:"smallest"`
	// UnlistedCount is the number of standing conditions that the incident counts and the plan lacks.
	UnlistedCount int `json:"unlisted_count,omitempty"`
	// NewAlerts has the summaries of the alerts that the evictions would raise.
	NewAlerts []string `json:"new_alerts,omitempty"`
	// Kept has the other pods that hold a part of a condition which the plan clears. The plan is stale once one has ended.
	Kept []Pod `json:"-"`
}

// Pod is a pod of a plan.
type Pod struct {
	UID       string `json:"uid"`
	Namespace string `json:"namespace"`
	Name      string `json:"name"`
	Node      string `json:"node"`
	Tenant    string `json:"tenant,omitempty"`
	// IsOffender reports that the pod took what was not free, or is where it must not be. Any other pod is a victim,
	// unless IsRoleUnknown says that the order of the charges is not known.
	IsOffender    bool `json:"offender"`
	IsRoleUnknown bool `json:"role_unknown,omitempty"`
	// MayHaveFinished reports a pod that the plan knows only by a charge that lasts until its deletion.
	MayHaveFinished bool `json:"-"`
}

// Condition is a standing condition of the incident.
type Condition struct {
	Rule    api.Rule    `json:"rule"`
	Subject api.Subject `json:"subject"`
	Before  string      `json:"before"`
	// After is the summary of the condition after the evictions, or "" if they clear it.
	After string `json:"after,omitempty"`
	// Counter is the state of a counter after the evictions, if its direct holders account for all of its use.
	Counter     *api.CounterUsage `json:"counter,omitempty"`
	Uncertainty *api.Uncertainty  `json:"uncertainty,omitempty"`
	// HoldersWithoutPod describes the newest holders of a condition that still stands which no eviction ends.
	HoldersWithoutPod []string `json:"holders_without_pod,omitempty"`
	IsCleared         bool     `json:"cleared"`
}

// ClearsIncident reports whether no condition of the incident stands after the evictions.
func (p *Plan) ClearsIncident() bool {
	return p.UnlistedCount == 0 && !slices.ContainsFunc(p.Conditions, func(c Condition) bool { return !c.IsCleared })
}

// HasUnknownRole reports whether the plan evicts a pod that may have fitted.
func (p *Plan) HasUnknownRole() bool {
	return slices.ContainsFunc(p.Evictions, func(pod Pod) bool { return pod.IsRoleUnknown })
}

// IsClearing reports whether finding is one that the plan clears.
func (p *Plan) IsClearing(finding *api.Finding) bool {
	return slices.ContainsFunc(p.Conditions, func(c Condition) bool {
		return c.IsCleared && rules.NewConditionKey(c.Rule, c.Subject) == getConditionKey(&finding.Evidence)
	})
}

// strategy says which holders of a condition must end.
type strategy uint8

const (
	// evictNone is for a condition that no eviction clears, such as an open network policy.
	evictNone strategy = iota
	// evictExcess is for a counter over its limit.
	evictExcess
	// evictNewest is for something exclusive with several holders.
	evictNewest
	// evictAll is for holders that must not be there.
	evictAll
	// evictSubject is for a condition whose subject is a pod or a claim.
	evictSubject
)

var strategies = map[api.Rule]strategy{
	api.RuleNodeOvercommit: evictExcess, api.RuleCounterOvercommit: evictExcess, api.RuleQuotaExceeded: evictExcess, api.RuleQueueExceeded: evictExcess,
	api.RuleDeviceConflict: evictNewest, api.RuleDeviceIDConflict: evictNewest, api.RuleHostPortConflict: evictNewest,
	api.RuleVirtualFunctionConflict: evictNewest, api.RuleAddressConflict: evictNewest,
	api.RuleDedicatedResource: evictAll, api.RuleUntrustedPod: evictAll,
	api.RuleForeignClaim: evictSubject, api.RuleUnallocatedClaim: evictSubject,
}

type planner struct {
	Plan
	state    []byte
	incident *api.Incident
	// findings has the standing conditions before any eviction, with all their holders.
	findings []api.Finding
	// pods has every pod that has been seen to hold one of them.
	pods   map[string]Pod
	roles  map[string]role
	lookup alertLookup
	// evicted is in the order of selection. Those of unproven may turn out to be needless.
	evicted, unproven []string
}

// BuildPlan plans for incident on state, the export of its cluster's present ledger.
func BuildPlan(incident *api.Incident, state []byte, history History) (*Plan, error) {
	p := planner{Plan: Plan{Incident: incident.ID, IsSmallest: true}, state: state, incident: incident, pods: map[string]Pod{}, roles: map[string]role{}}
	p.lookup = alertLookup{History: history, alerts: map[string]*api.Alert{}}
	var standingCount int
	err := simulate(state, func(s *simulation) {
		p.findConditions(s)
		for p.evictNext(s) {
		}
		standingCount = len(p.listStanding(s))
	})
	if p.lookup.err != nil {
		return nil, fmt.Errorf("read the alerts of cluster %s: %w", incident.Cluster, p.lookup.err)
	}
	if err == nil {
		err = p.pruneEvictions(standingCount)
	}
	if err == nil {
		err = simulate(state, p.evaluatePlan)
	}
	if err != nil {
		return nil, fmt.Errorf("evaluate the ledger of cluster %s: %w", incident.Cluster, err)
	}
	return &p.Plan, nil
}

func (p *planner) findConditions(s *simulation) {
	p.Cluster, p.Version, p.UnlistedCount = p.incident.Cluster, s.Version(), p.incident.ActiveCount
	var listedKeys, keys []api.ConditionKey
	var omittedRules []api.Rule
	for _, listed := range p.incident.Subjects {
		switch {
		case !listed.Active || rules.Find(listed.Rule) == nil: // An incident such as cluster-unchecked has no condition in the ledger.
			continue
		case listed.Subject != (api.Subject{}):
			listedKeys = append(listedKeys, rules.NewConditionKey(listed.Rule, listed.Subject))
		default:
			// It stands for the subjects that an alert omits, and is active while any condition of its rule is.
			omittedRules = append(omittedRules, listed.Rule)
		}
		p.UnlistedCount--
	}
	p.UnlistedCount = max(p.UnlistedCount, 0)
	scopes := newScopeSet(p.incident)
	for finding := range s.scanFindings {
		p.Cluster = finding.Cluster
		isOmitted := slices.ContainsFunc(omittedRules, func(rule api.Rule) bool { return hasConditionOf(rule, finding) })
		if !isOmitted && !scopes.contains(&finding.Evidence) {
			continue
		}
		if key := getConditionKey(&finding.Evidence); len(keys) < maxPlannedConditions {
			keys = append(keys, key)
		} else if !slices.Contains(listedKeys, key) {
			p.UnlistedCount++
		}
	}
	p.lookup.epoch = p.Cluster
	isSelected := map[api.ConditionKey]bool{}
	for _, key := range append(keys, listedKeys...) {
		if isSelected[key] {
			continue
		}
		isSelected[key] = true
		if finding, isStanding := s.InspectCondition(key); isStanding {
			p.findings = append(p.findings, finding)
		}
	}
}

func (p *planner) listStanding(s *simulation) (standing []api.Finding) {
	for index := range p.findings {
		if finding, isStanding := s.InspectCondition(getConditionKey(&p.findings[index].Evidence)); isStanding {
			standing = append(standing, finding)
		}
	}
	return standing
}

// evictNext evicts pods for the conditions that still stand, and reports whether there were any. Counters come last,
// because the pods that must end anyway lower them too.
func (p *planner) evictNext(s *simulation) bool {
	var demands []demand
	var pods []string
	for _, finding := range p.listStanding(s) {
		holders := p.listHolders(s, &finding)
		switch strategies[finding.Rule] {
		case evictExcess:
			if added, isFeasible := p.buildDemand(&finding, holders); isFeasible {
				demands = append(demands, added)
			}
		case evictNewest:
			p.assignConflictRoles(&finding, holders)
			for _, newer := range slices.Backward(holders[min(len(holders), 1):]) {
				if len(newer.pods) > 0 {
					pods, p.unproven = append(pods, newer.pods...), append(p.unproven, newer.pods...)
					p.raiseRole(newer.pods, newer.role)
					break
				}
			}
		case evictAll, evictSubject:
			for _, holder := range holders {
				pods = append(pods, holder.pods...)
				p.raiseRole(holder.pods, roleOffender)
			}
		case evictNone:
		}
	}
	if len(pods) == 0 && len(demands) > 0 {
		var isSmallest bool
		mayBeOffender := map[string]bool{}
		for pod, assigned := range p.roles {
			mayBeOffender[pod] = assigned != roleVictim
		}
		pods, isSmallest = selectPods(demands, mayBeOffender)
		p.IsSmallest = p.IsSmallest && isSmallest
		// These pods can make earlier evictions needless.
		if len(p.evicted) > 0 {
			p.unproven = slices.Concat(p.evicted, pods)
		}
	}
	slices.Sort(pods)
	pods = slices.DeleteFunc(slices.Compact(pods), func(pod string) bool { return slices.Contains(p.evicted, pod) })
	p.evicted = append(p.evicted, pods...)
	s.evictPods(pods)
	return len(pods) > 0
}

// listHolders returns the holders of finding, oldest first, and records their pods.
func (p *planner) listHolders(s *simulation, finding *api.Finding) (holders []charge) {
	listed := finding.Holders
	if strategies[finding.Rule] == evictSubject {
		listed = []api.Holder{{Pod: finding.Subject.Pod, Claim: finding.Subject.Claim}}
	}
	for _, holder := range listed {
		added := charge{pods: s.listPods(finding.Subject, holder), amount: holder.Charge, version: holder.Version, holder: holder}
		for _, id := range added.pods {
			if pod, isLive := s.FindPod(id); isLive {
				p.pods[id] = Pod{UID: id, Namespace: pod.Namespace, Name: cmp.Or(pod.Name, id), Node: pod.Node, Tenant: pod.Tenant}
			} else if known, isKnown := p.pods[id]; !isKnown || known.MayHaveFinished {
				name, _ := getUnboundPodName(finding.Subject, holder)
				p.pods[id] = Pod{UID: id, Namespace: holder.Namespace, Name: name, Tenant: holder.Tenant, MayHaveFinished: finding.Subject.Resource == podCountResource}
			}
		}
		holders = append(holders, added)
	}
	slices.SortFunc(holders, func(a, b charge) int {
		return cmp.Or(cmp.Compare(a.version, b.version), slices.Compare(a.pods, b.pods))
	})
	return holders
}

// buildDemand also assigns the roles.
func (p *planner) buildDemand(finding *api.Finding, holders []charge) (built demand, isFeasible bool) {
	if finding.Counter == nil {
		return built, false
	}
	used, isNumber := new(big.Int).SetString(finding.Counter.Used.String(), 10)
	if !isNumber {
		return built, false
	}
	built.excess = used.Sub(used, big.NewInt(finding.Counter.Limit))
	p.assignExcessRoles(finding, holders, built.excess)
	// No victim makes room for an offender without a pod, such as a claim whose pod is not bound yet.
	sparesVictims := slices.ContainsFunc(holders, func(holder charge) bool { return holder.role != roleVictim && len(holder.pods) == 0 })
	available := new(big.Int)
	for _, holder := range slices.Backward(holders) {
		p.raiseRole(holder.pods, holder.role)
		if len(holder.pods) > 0 && (holder.role != roleVictim || !sparesVictims) {
			built.charges = append(built.charges, holder)
			available.Add(available, big.NewInt(holder.amount))
		}
	}
	return built, built.excess.Sign() > 0 && available.Cmp(built.excess) >= 0
}

// pruneEvictions drops each unproven pod without which no more than standingCount conditions stand.
func (p *planner) pruneEvictions(standingCount int) error {
	slices.Sort(p.unproven)
	p.unproven = slices.Compact(p.unproven)
	slices.SortStableFunc(p.unproven, func(a, b string) int { return cmp.Compare(p.roles[a], p.roles[b]) })
	p.IsSmallest = p.IsSmallest && len(p.unproven) <= maxPruningTrials
	for _, tried := range p.unproven[:min(len(p.unproven), maxPruningTrials)] {
		others := slices.DeleteFunc(slices.Clone(p.evicted), func(pod string) bool { return pod == tried })
		err := simulate(p.state, func(s *simulation) {
			if s.evictPods(others); len(p.listStanding(s)) <= standingCount {
				p.evicted = others
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// evaluatePlan applies the selected evictions to a new copy of the ledger, which alone decides what the plan says it clears.
func (p *planner) evaluatePlan(s *simulation) {
	holders := make([][]charge, len(p.findings))
	for index := range p.findings {
		holders[index] = p.listHolders(s, &p.findings[index])
	}
	s.evictPods(p.evicted)
	for _, alert := range s.alerts {
		p.NewAlerts = append(p.NewAlerts, alert.Summary)
	}
	cordons, kept := map[string]bool{}, map[string]bool{}
	for index := range p.findings {
		before := &p.findings[index]
		after, isStanding := s.InspectCondition(getConditionKey(&before.Evidence))
		added := Condition{
			Rule: before.Rule, Subject: before.Subject, Before: before.Summary, After: after.Summary, Counter: after.Counter,
			Uncertainty: before.Uncertainty, IsCleared: !isStanding,
		}
		if added.IsCleared {
			added.Counter = p.subtractEvicted(before.Counter, holders[index])
			for _, holder := range holders[index] {
				for _, pod := range holder.pods {
					kept[pod] = !slices.Contains(p.evicted, pod)
				}
			}
		}
		for _, holder := range slices.Backward(holders[index]) {
			if isStanding && len(holder.pods) == 0 && len(added.HoldersWithoutPod) < rules.MaxHolders {
				added.HoldersWithoutPod = append(added.HoldersWithoutPod, formatHolder(holder.holder))
			}
		}
		p.Conditions = append(p.Conditions, added)
		if node := cmp.Or(before.Node, before.Subject.GetNode()); node != "" && !slices.Contains([]strategy{evictNone, evictSubject}, strategies[before.Rule]) {
			cordons[node] = true
		}
	}
	p.Cordons = slices.Sorted(maps.Keys(cordons))
	for _, id := range slices.Sorted(maps.Keys(p.pods)) {
		pod := p.pods[id]
		pod.IsOffender, pod.IsRoleUnknown = p.roles[id] == roleOffender, p.roles[id] == roleUnknown
		if kept[id] {
			p.Kept = append(p.Kept, pod)
		} else if slices.Contains(p.evicted, id) {
			p.Evictions = append(p.Evictions, pod)
		}
	}
	p.ID = fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q %q", p.Incident, p.Cordons, slices.Sorted(slices.Values(p.evicted)))))[:12]
	slices.SortStableFunc(p.Evictions, func(a, b Pod) int {
		return cmp.Or(cmp.Compare(p.roles[b.UID], p.roles[a.UID]), cmp.Compare(a.Namespace, b.Namespace), cmp.Compare(a.Name, b.Name))
	})
}

// subtractEvicted returns the use of a counter without the evicted holders, or nil unless holders add up to its use before.
func (p *planner) subtractEvicted(before *api.CounterUsage, holders []charge) *api.CounterUsage {
	total, remaining := new(big.Int), new(big.Int)
	for _, holder := range holders {
		total.Add(total, big.NewInt(holder.amount))
		if len(holder.pods) == 0 || slices.ContainsFunc(holder.pods, func(pod string) bool { return !slices.Contains(p.evicted, pod) }) {
			remaining.Add(remaining, big.NewInt(holder.amount))
		}
	}
	if before == nil || total.String() != before.Used.String() {
		return nil
	}
	after := *before
	after.Used = json.Number(remaining.String())
	return &after
}
