package report

import (
	"cmp"
	"slices"
	"sync"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// maxSubjectsPerRule bounds the evidence of one rule in an alert or activation.
const maxSubjectsPerRule = 4

// summary holds the subjects that violated one rule in one action, or that entered its condition without a violation.
// Each worker keeps the first maxSubjectsPerRule, so the first of their union are the same at any shard count.
type summary struct {
	actionIndex uint32
	rule        *rules.Rule
	kind        summaryKind
	// evidence is sorted by subject.
	evidence []api.Evidence
	// counts has the number of all subjects, by the rule of their condition.
	counts []conditionCount
	// evidenceTenants has the tenants that each item of evidence affects.
	evidenceTenants [maxSubjectsPerRule]*tenantBuffer
	// omittedTenants has those of the other subjects. It is nil until the first of them.
	omittedTenants *tenantBuffer
	nodes          []string
	// compactedNodeCount is the length of nodes after its repetitions were last removed.
	compactedNodeCount int
}

// summaryPool has the summaries that a Reporter has reset, with the memory of their lists.
var summaryPool = sync.Pool{New: func() any { return new(summary) }}

// release requires that nothing refers to the summary or its lists any more.
func (s *summary) release() {
	clear(s.evidence)
	clear(s.nodes)
	*s = summary{evidence: s.evidence[:0], counts: s.counts[:0], nodes: s.nodes[:0]}
	summaryPool.Put(s)
}

// summaryKind says how the subjects of a summary are reported. Those of one action are merged in this order.
type summaryKind uint8

const (
	violationSummary summaryKind = iota // in an alert
	onsetSummary                        // in an activation
	uncertainSummary                    // in an activation with CauseUncertainty
)

type conditionCount struct {
	rule  *rules.Rule
	count int
}

func (s *summary) addCount(conditionRule *rules.Rule, count int) {
	index := slices.IndexFunc(s.counts, func(c conditionCount) bool { return c.rule == conditionRule })
	if index < 0 {
		index = len(s.counts)
		s.counts = append(s.counts, conditionCount{rule: conditionRule})
	}
	s.counts[index].count += count
}

func (s *summary) countSubjects() (count int) {
	for _, counted := range s.counts {
		count += counted.count
	}
	return count
}

// addSubject counts a subject. If it is among the first, addSubject returns its evidence for the caller to complete.
func (s *summary) addSubject(subject api.Subject, view rules.View) *api.Evidence {
	s.addCount(s.rule.GetConditionRule(&subject), 1)
	tenants := newTenantBuffer(subject.Tenant, view)
	evidence := newEvidence(s.rule, subject)
	if s.nodes = appendNodes(s.nodes, s.rule, view, &evidence); len(s.nodes) > minCompactedNames+2*s.compactedNodeCount {
		s.nodes = api.NewCompleteNodeList(s.nodes)
		s.compactedNodeCount = len(s.nodes)
	}
	return s.insertEvidence(evidence, tenants)
}

// removeEvidence removes an item. Its tenants stay among the omitted ones if keepsTenants is set.
func (s *summary) removeEvidence(index int, keepsTenants bool) {
	if keepsTenants {
		moveTenants(&s.omittedTenants, &s.evidenceTenants[index])
	} else {
		s.evidenceTenants[index].release()
	}
	s.evidence = slices.Delete(s.evidence, index, index+1)
	_ = slices.Delete(s.evidenceTenants[:], index, index+1) // It shifts the array in place.
}

func newEvidence(rule *rules.Rule, subject api.Subject) api.Evidence {
	return api.Evidence{Rule: rule.Name, Subject: subject, Node: subject.Node}
}

// insertEvidence returns the stored evidence, or nil if its subject is present or not among the first. It takes over tenants.
func (s *summary) insertEvidence(evidence api.Evidence, tenants *tenantBuffer) *api.Evidence {
	index := 0
	for ; index < len(s.evidence); index++ {
		if order := rules.CompareSubjects(&evidence.Subject, &s.evidence[index].Subject); order == 0 {
			moveTenants(&s.evidenceTenants[index], &tenants)
			return nil
		} else if order < 0 {
			break
		}
	}
	if index == maxSubjectsPerRule {
		moveTenants(&s.omittedTenants, &tenants)
		return nil
	}
	moveTenants(&s.omittedTenants, &s.evidenceTenants[maxSubjectsPerRule-1])
	copy(s.evidenceTenants[index+1:], s.evidenceTenants[index:])
	s.evidenceTenants[index] = tenants
	s.evidence = slices.Insert(s.evidence[:min(len(s.evidence), maxSubjectsPerRule-1)], index, evidence)
	return &s.evidence[index]
}

// merge adds another worker's summary of the same action and rule.
func (s *summary) merge(other *summary) {
	for index, evidence := range other.evidence {
		s.insertEvidence(evidence, other.evidenceTenants[index])
	}
	for _, counted := range other.counts {
		s.addCount(counted.rule, counted.count)
	}
	moveTenants(&s.omittedTenants, &other.omittedTenants)
	s.nodes = append(s.nodes, other.nodes...)
}

// compareSummaries orders by action, kind and rule.
func compareSummaries(a, b *summary) int {
	return cmp.Or(cmp.Compare(a.actionIndex, b.actionIndex), cmp.Compare(a.kind, b.kind), cmp.Compare(a.rule.Name, b.rule.Name))
}

// finishCondition completes evidence for which no action is to blame.
func finishCondition(evidence *api.Evidence) {
	evidence.Change = ""
	collectTenants(evidence)
}

// describeBody is the Change of a violation whose rule states none.
func describeBody(body action.Body) string {
	switch body := body.(type) {
	case *action.Bind:
		return "bound " + body.Namespace + "/" + cmp.Or(body.Name, body.Pod) + " to " + body.Node
	case *action.PutNamespace:
		return "set the owner and labels of namespace " + body.Name + ", " + rules.FormatTenant(body.Tenant)
	case *action.PutPolicy:
		return "wrote policy " + body.Namespace + "/" + body.Name
	case *action.DeletePolicy:
		return "deleted policy " + body.Namespace + "/" + body.Name
	case *action.PutNode:
		return "published node " + body.Name
	case *action.PutRoleBinding:
		return "wrote role binding " + body.Name
	case *action.Transaction:
		if body.Parts == 1 && len(body.Changes) == 1 {
			return describeBody(body.Changes[0])
		}
		return "committed a transaction"
	default:
		return "committed " + body.Kind().String()
	}
}
