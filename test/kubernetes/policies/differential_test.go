package policies_test

import (
	"cmp"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

var (
	setCount  = flag.Int("sets", 200, "the number of random policy sets for each oracle")
	firstSeed = flag.Uint64("seed", 1, "the seed of the first policy set")
)

const maxReportedFailures = 3

// oracle is an independent implementation of some kinds of policy.
type oracle struct {
	// setup has the objects by which Plimsoll recognizes the plug-in.
	setup []object
	// owners has the namespaces whose tenant has another name.
	owners map[string]string
	// extraAccounts has the service accounts that only this oracle distinguishes.
	extraAccounts []string
	// drawPolicies returns objects with distinct names.
	drawPolicies func(*generator) []object
	newDecider   func(*universe, []object) decider
}

func (o oracle) getOwner(namespace string) string { return cmp.Or(o.owners[namespace], namespace) }

// policySet is a history of commits. An oracle sees only its final state: teams and policies.
type policySet struct {
	seed               uint64
	formerTeams, teams map[string]string
	policies, deleted  []object
}

// tally counts ordered pairs of tenants by the outcome on which Plimsoll and the oracle agree.
type tally struct {
	isolated, exposed, unprotected atomic.Int64
}

func runDifferentialTest(t *testing.T, o oracle) {
	var counts tally
	var nextIndex, failureCount atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < int64(*setCount) && failureCount.Load() < maxReportedFailures; index = nextIndex.Add(1) - 1 {
				set := o.drawSet(*firstSeed + uint64(index))
				if o.findDisagreement(t, set, &counts) != "" && failureCount.Add(1) <= maxReportedFailures {
					set = o.shrinkSet(t, set)
					t.Errorf("-seed %d: %s\n%s", set.seed, o.findDisagreement(t, set, &tally{}), set)
				}
			}
		})
	}
	workers.Wait()
	t.Logf("pairs of tenants in %d sets: %d isolated, %d exposed, %d unprotected",
		*setCount, counts.isolated.Load(), counts.exposed.Load(), counts.unprotected.Load())
	if !t.Failed() && *setCount >= 100 {
		require.Greater(t, min(counts.isolated.Load(), counts.exposed.Load(), counts.unprotected.Load()), int64(*setCount/5), "the generator rarely produces one of the outcomes")
	}
}

func (o oracle) drawSet(seed uint64) policySet {
	g := newGenerator(seed)
	set := policySet{seed: seed, formerTeams: g.drawTeams(), teams: g.drawTeams(), policies: g.listIsolatingPolicies()}
	for _, policy := range o.drawPolicies(g) {
		if g.drawPercent(15) {
			set.deleted = append(set.deleted, policy)
		} else {
			set.policies = append(set.policies, policy)
		}
	}
	return set
}

// shrinkSet removes each object without which set still has a disagreement.
func (o oracle) shrinkSet(t *testing.T, set policySet) policySet {
	for _, list := range []*[]object{&set.deleted, &set.policies} {
		for index := len(*list) - 1; index >= 0; index-- {
			original := *list
			if *list = slices.Delete(slices.Clone(original), index, index+1); o.findDisagreement(t, set, &tally{}) == "" {
				*list = original
			}
		}
	}
	return set
}

func (s policySet) String() string {
	text := fmt.Sprintf("teams: %v, formerly %v", s.teams, s.formerTeams)
	for _, policy := range s.policies {
		text += "\nexisting: " + string(encodeJSON(policy))
	}
	for _, policy := range s.deleted {
		text += "\ndeleted: " + string(encodeJSON(policy))
	}
	return text
}

// findDisagreement returns the first pair of tenants on which Plimsoll and the oracle differ, or an empty string.
func (o oracle) findDisagreement(t *testing.T, set policySet, counts *tally) string {
	u := newUniverse(append([]string{"robot", "default"}, o.extraAccounts...), set.teams)
	decide := o.newDecider(u, set.policies)
	// canConnect reports whether the policies in directions allow some connection between two namespaces.
	canConnect := func(sender, receiver string, directions ...direction) bool {
		for _, from := range u.byNamespace[sender] {
			for _, to := range u.byNamespace[receiver] {
				for portIndex := range ports {
					if (!slices.Contains(directions, ingress) || decide(ingress, to, from, portIndex)) && (!slices.Contains(directions, egress) || decide(egress, from, to, portIndex)) {
						return true
					}
				}
			}
		}
		return false
	}
	findings, alerts := o.evaluateSet(t, u, set)
	for _, key := range sortKeys(findings) {
		if !alerts[key] {
			return "no commit raised an alert for " + key
		}
	}
	for _, receiver := range tenantNames {
		isUnprotected := findings[formatVerdict(api.RuleNetworkUnprotected, receiver, "")]
		var hasSender bool
		for _, sender := range tenantNames {
			// senders has the namespaces of the tenant sender.
			senders := slices.DeleteFunc(slices.Clone(tenantNames), func(name string) bool { return o.getOwner(name) != sender })
			if len(senders) == 0 || sender == o.getOwner(receiver) {
				continue
			}
			isExposed := findings[formatVerdict(api.RuleNetworkExposed, receiver, sender)]
			var isConnected, isAdmitted bool
			for _, name := range senders {
				if canConnect(name, receiver, ingress) {
					isAdmitted, isConnected = true, isConnected || canConnect(name, receiver, ingress, egress)
				}
			}
			hasSender = hasSender || isConnected
			switch {
			case isConnected && !isExposed && !isUnprotected:
				return fmt.Sprintf("missed violation: %s can connect to %s", sender, receiver)
			case isExposed && !isConnected:
				return fmt.Sprintf("false network-exposed: %s cannot connect to %s", sender, receiver)
			case isUnprotected && !isAdmitted:
				return fmt.Sprintf("false network-unprotected: %s does not admit %s", receiver, sender)
			case isExposed:
				counts.exposed.Add(1)
			case isUnprotected:
				counts.unprotected.Add(1)
			default:
				counts.isolated.Add(1)
			}
		}
		if isUnprotected && !hasSender {
			return "false network-unprotected: no tenant can connect to " + receiver
		}
	}
	return ""
}

func formatVerdict(rule api.Rule, receiver, sender string) string {
	return strings.TrimSpace(fmt.Sprint(rule, " ", receiver, " ", sender))
}

func addVerdicts(verdicts map[string]bool, evidence api.Evidence) {
	switch evidence.Rule {
	case api.RuleNetworkUnprotected:
		verdicts[formatVerdict(evidence.Rule, evidence.Subject.Namespace, "")] = true
	case api.RuleNetworkExposed:
		for _, tenant := range evidence.Tenants {
			if tenant != evidence.Subject.Tenant {
				verdicts[formatVerdict(evidence.Rule, evidence.Subject.Namespace, tenant)] = true
			}
		}
	}
}

// evaluateSet commits the history of set in a random order. It returns the keys of formatVerdict for the final findings and for all alerts.
func (o oracle) evaluateSet(t *testing.T, u *universe, set policySet) (findings, alerts map[string]bool) {
	findings, alerts = map[string]bool{}, map[string]bool{}
	c := kubetest.NewCluster(t)
	defer c.Ledger.Close()
	commitChange := func(eventType watch.EventType, changed commit.Object) {
		alert := c.ApplyEvent(c.Store.CommitChange(eventType, changed))
		for _, evidence := range alert.Evidence {
			addVerdicts(alerts, evidence)
		}
		// An alert with many subjects names only the tenants of the omitted ones.
		if alert.OmittedEvidence != nil {
			for _, rule := range alert.Rules {
				for _, name := range tenantNames {
					if tenant := o.getOwner(name); slices.Contains(alert.Tenants, tenant) {
						addVerdicts(alerts, api.Evidence{Rule: rule, Subject: api.Subject{Tenant: tenant, Namespace: name}, Tenants: alert.Tenants})
					}
				}
			}
		}
	}
	parseManifest := func(manifest object) commit.Object { return kubetest.ParseObject(t, string(encodeJSON(manifest))) }
	node := kubetest.NewNode("node", "8")
	node.Spec.PodCIDRs = []string{"10.0.0.0/16"}
	commitChange(watch.Modified, node)
	for _, manifest := range o.setup {
		commitChange(watch.Modified, parseManifest(manifest))
	}
	var commits []func()
	for _, name := range tenantNames {
		commitChange(watch.Modified, newNamespace(name, o.getOwner(name), set.formerTeams[name]))
		commits = append(commits, func() { commitChange(watch.Modified, newNamespace(name, o.getOwner(name), set.teams[name])) })
		for _, member := range u.byNamespace[name] {
			commits = append(commits, func() { commitChange(watch.Modified, member.pod) })
		}
	}
	for _, manifest := range set.policies {
		commits = append(commits, func() { commitChange(watch.Modified, parseManifest(manifest)) })
	}
	for _, manifest := range set.deleted {
		eventType := watch.Modified
		commitNext := func() {
			commitChange(eventType, parseManifest(manifest))
			eventType = watch.Deleted
		}
		commits = append(commits, commitNext, commitNext)
	}
	for _, index := range newGenerator(set.seed).Perm(len(commits)) {
		commits[index]()
	}
	for _, finding := range c.Ledger.Findings() {
		addVerdicts(findings, finding.Evidence)
	}
	return findings, alerts
}
