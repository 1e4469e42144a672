package ledger

import (
	"cmp"
	"math"
	"slices"
	"time"

	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

// ratioDenominator makes an oversubscription ratio with up to nine decimals an exact fraction.
const ratioDenominator = 1e9

// ruleSet has one bit for each element of api.Rules.
type ruleSet uint64

// newRuleSet returns the set of rules. It ignores unknown names.
func newRuleSet[R ~string](rules ...R) ruleSet {
	var set ruleSet
	for _, rule := range rules {
		if index, found := slices.BinarySearch(api.Rules, api.Rule(rule)); found {
			set |= 1 << index
		}
	}
	return set
}

func (s ruleSet) has(rule api.Rule) bool { return s != 0 && s&newRuleSet(rule) != 0 }

// settings is the part of a config.Evaluation that applies to one cluster. It affects verdicts, never the state.
type settings struct {
	rules            map[api.Rule]config.RuleSetting
	disabledRules    ruleSet
	oversubscription []config.Oversubscription
	pinnedLimits     map[counterName]resource.Quantity
	exceptions       map[api.Rule][]config.Exception
}

// counterName identifies a node, pool or device counter.
type counterName struct{ node, pool, device, counter string }

func newSettings(cluster string, evaluation *config.Evaluation) settings {
	clusterName, _ := action.SplitEpoch(cluster)
	s := settings{rules: evaluation.Rules, pinnedLimits: map[counterName]resource.Quantity{}, exceptions: map[api.Rule][]config.Exception{}}
	for rule, setting := range evaluation.Rules {
		if setting.Mode == config.ModeOff {
			s.disabledRules |= newRuleSet(rule)
		}
	}
	for _, item := range evaluation.Oversubscription {
		if matchesField(item.Cluster, clusterName) {
			s.oversubscription = append(s.oversubscription, item)
		}
	}
	for _, item := range evaluation.PinnedLimits {
		name := counterName{item.Node, item.Pool, item.Device, item.Counter}
		if lowest, found := s.pinnedLimits[name]; matchesField(item.Cluster, clusterName) && (!found || item.Limit.Cmp(lowest) < 0) {
			s.pinnedLimits[name] = item.Limit
		}
	}
	for _, item := range evaluation.Exceptions {
		if matchesField(item.Cluster, clusterName) {
			s.exceptions[item.Rule] = append(s.exceptions[item.Rule], item)
		}
	}
	return s
}

// matchesField reports whether an optional field of the configuration matches value.
func matchesField(field, value string) bool { return field == "" || field == value }

func (s *settings) getSeverity(rule api.Rule) api.Severity {
	if rule == api.FindingInventoryDrift {
		return api.SeverityWarning
	}
	return cmp.Or(s.rules[rule].Severity, rule.DefaultSeverity())
}

// isExcused reports whether an exception that has not expired at now covers a violation.
func (s *settings) isExcused(rule api.Rule, subject *api.Subject, actor string, now time.Time) bool {
	for index := range s.exceptions[rule] {
		exception := &s.exceptions[rule][index]
		expected, actual := listSubjectFields(&exception.Subject), listSubjectFields(subject)
		if now.Before(exception.Expires) && matchesField(exception.Actor, actor) &&
			slices.EqualFunc(expected[:], actual[:], func(field, value *string) bool { return matchesField(*field, *value) }) {
			return true
		}
	}
	return false
}

// oversubscribe returns the limit of a resource on a node with labels and capacity.
func (s *settings) oversubscribe(resourceName string, labels action.Labels, capacity int64) uint128 {
	for index := range s.oversubscription {
		if item := &s.oversubscription[index]; item.Resource == resourceName && item.NodeSelector.Matches(labels) {
			return scaleAmount(capacity, uint64(math.Round(item.Ratio*ratioDenominator)), ratioDenominator)
		}
	}
	return newUint128(capacity)
}

// changesLimits reports whether the limit in force of a listed counter can differ from the published one.
func (s *settings) changesLimits() bool {
	return len(s.oversubscription) > 0 || len(s.pinnedLimits) > 0
}
