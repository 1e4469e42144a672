package incident_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
	"github.com/to-harbor/plimsoll/internal/source/simulator"
)

// ledgerCell takes its results from a real ledger.
type ledgerCell struct {
	*cell
	ledger *ledger.Ledger
}

func newLedgerCell(t *testing.T) *ledgerCell {
	return &ledgerCell{newCell(t), ledger.New("eu-1", ledger.Options{})}
}

func (c *ledgerCell) applyOutput(output ledger.Output) {
	for index := range output.Alerts {
		c.seq++
		output.Alerts[index].Seq, output.Alerts[index].RaisedAt = c.seq, c.now
	}
	c.applyEpoch(cluster.EpochOutcome{Documents: cluster.Documents{Alerts: output.Alerts, Activations: output.Activations, Cleared: output.Cleared}})
}

// send applies one action for each line, which holds the fields of a JSON action after its cluster and version.
func (c *ledgerCell) send(lines ...string) {
	for _, line := range lines {
		c.version++
		parsed, err := action.ParseJSONLines(fmt.Appendf(nil, `{"cluster":%q,"version":%d,%s}`, c.epoch, c.version, line))
		require.NoError(c.t, err)
		c.applyOutput(c.ledger.Apply([]*action.Action{&parsed[0]}, c.now))
	}
}

func formatNamespace(tenant string) string {
	return fmt.Sprintf(`"put_namespace":{"name":%[1]q,"tenant":%[1]q}`, tenant)
}

func formatPolicy(namespace string) string {
	return fmt.Sprintf(`"put_policy":{"name":"deny","namespace":%q,"all_pods":true}`, namespace)
}

func formatBind(pod, namespace, node string) string {
	return fmt.Sprintf(`"bind":{"pod":%q,"namespace":%q,"node":%q,"requests":{"cpu":1}}`, pod, namespace, node)
}

func formatNode(name, tenant string, cpu int) string {
	return fmt.Sprintf(`"put_node":{"name":%q,"tenant":%q,"capacity":{"cpu":%d}}`, name, tenant, cpu)
}

func formatSnapshot(objects ...string) string {
	return `"snapshot":{"objects":[{` + strings.Join(objects, "},{") + `}]}`
}

func TestSecondBreachOfOneSchedulerPagesAndOutlastsTheFirst(t *testing.T) {
	c := newLedgerCell(t)
	c.send(formatNamespace("acme"), formatPolicy("acme"), formatNamespace("globex"), formatPolicy("globex"), formatNode("of-acme", "acme", 9), formatNode("of-bank", "bank", 9))
	c.send(formatBind("p1", "globex", "of-acme"), formatBind("p2", "acme", "of-bank"), `"unbind":{"pod":"p1"}`)
	open := c.reviewAfter(time.Hour)
	c.requirePages("7:dedicated-resource", "8:dedicated-resource", "7:dedicated-resource cleared")
	require.Equal(t, []string{"acme", "bank"}, open[0].Tenants)
}

func TestEveryTenantOfAnOvercommittedCounterIsNamed(t *testing.T) {
	c := newLedgerCell(t)
	c.send(formatNode("node1", "", 8))
	var tenants []string
	for index := range 9 {
		tenant := fmt.Sprint("tenant", index)
		tenants = append(tenants, tenant)
		c.send(formatNamespace(tenant), formatPolicy(tenant), formatBind(tenant, tenant, "node1"))
	}
	require.Contains(t, c.listOpen()[0].Description, strings.Join(tenants, ", "))
	c.send(formatBind("second", "tenant0", "node1"))
	require.Len(t, c.deliver("pager"), 1)
}

func TestCardThatIsOverSeveralLimitsPagesOnce(t *testing.T) {
	formatCharges := func(holder, amounts string) string {
		return fmt.Sprintf(`"put_charges":{"holder":%q,"namespace":"acme","charges":[{"family":"device","counter":"node1/gpu-0","amounts":{%s}}]}`, holder, amounts)
	}
	for name, amounts := range map[string][]string{
		"one action":      {`"memory":2,"cores":2,"exclusive-use":2`},
		"several actions": {`"memory":2`, `"cores":2`, `"exclusive-use":2`},
	} {
		c := newLedgerCell(t)
		c.send(formatNamespace("acme"), formatPolicy("acme"))
		c.send(`"put_counter":{"family":"device","name":"node1/gpu-0","node":"node1","limits":{"memory":1,"cores":1,"exclusive-use":1}}`)
		for index, charged := range amounts {
			c.send(formatCharges(fmt.Sprint("pod", index), charged))
		}
		require.Equal(t, 3, c.reviewAfter(time.Hour)[0].ActiveCount, name)
		c.requirePages("4:counter-overcommit")
	}
}

func TestBindingOverCardAndNodePagesOnce(t *testing.T) {
	formatBinding := func(pod, card string, isAdmitted bool) string {
		return fmt.Sprintf(`"transaction":{"changes":[{"bind":{"pod":%[1]q,"namespace":"acme","node":"node1","requests":{"cpu":2},"admitted":%[3]t}},`+
			`{"put_charges":{"holder":%[1]q,"namespace":"acme","charges":[{"family":"device","counter":%[2]q,"amounts":{"memory":2}}]}}]}`, pod, card, isAdmitted)
	}
	for name, test := range map[string]struct {
		card          string
		isAdmitted    bool
		configure     func(*config.Config)
		expectedPages []string
	}{
		"scheduled":            {card: "node1", expectedPages: []string{"6:counter-overcommit"}},
		"admitted":             {card: "node1", isAdmitted: true, expectedPages: []string{"6:counter-overcommit"}},
		"card of another node": {card: "node2", expectedPages: []string{"6:counter-overcommit", "6"}},
		"card is less severe": {card: "node1", expectedPages: []string{"6", "6:counter-overcommit"}, configure: func(settings *config.Config) {
			settings.Rules = map[api.Rule]config.RuleSetting{api.RuleCounterOvercommit: {Severity: api.SeverityWarning}}
		}},
		"receiver gets only the node's rule": {card: "node1", expectedPages: []string{"6"}, configure: func(settings *config.Config) {
			settings.Receivers = []config.Receiver{newWebhook("pager")}
			settings.Receivers[0].Filter.Rules = []api.Rule{api.RuleNodeOvercommit}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLedgerCell(t)
			if test.configure != nil {
				test.configure(&c.settings)
				c.applyConfig()
			}
			c.send(formatNamespace("acme"), formatPolicy("acme"), formatNode("node1", "", 1))
			for _, node := range []string{"node1", "node2"} {
				c.send(fmt.Sprintf(`"put_counter":{"family":"device","name":%[1]q,"node":%[1]q,"limits":{"memory":1}}`, node))
			}
			c.send(formatBinding("first", test.card, test.isAdmitted), formatBinding("second", test.card, test.isAdmitted))
			c.reviewAfter(time.Hour)
			c.requirePages(test.expectedPages...)
		})
	}
}

func TestIncidentOfCardAndNodeLastsUntilBothClear(t *testing.T) {
	c := newLedgerCell(t)
	c.send(formatNode("node1", "", 0), `"put_counter":{"family":"device","name":"gpu","node":"node1","limits":{"memory":1}}`)
	c.send(`"transaction":{"changes":[{` + formatBind("pod", "acme", "node1") +
		`},{"put_charges":{"holder":"pod","charges":[{"family":"device","counter":"gpu","amounts":{"memory":2}}]}}]}`)
	c.send(`"delete_charges":{"holder":"pod"}`)
	require.Len(t, c.reviewAfter(time.Hour), 1)
	c.send(`"unbind":{"pod":"pod"}`)
	require.Empty(t, c.reviewAfter(time.Hour))
	c.requirePages("3:counter-overcommit", "3:counter-overcommit cleared")
}

func TestNewEpochPagesOnlyForWhatIsNew(t *testing.T) {
	c := newLedgerCell(t)
	objects := []string{formatNode("node1", "", 0), formatBind("p1", "n", "node1"), formatNode("node2", "", 0)}
	c.send(formatSnapshot(objects...))
	c.requirePages("1:existing-conditions")
	c.epoch, c.version = "eu-1@2", 0
	c.ledger.StartEpoch(c.epoch)
	c.send(formatSnapshot(append(objects, formatBind("p2", "n", "node2"))...))
	require.Len(t, c.reviewAfter(time.Hour), 2)
	c.requirePages("eu-1@2:1")
}

func TestViolationThatOutlastsItsExceptionPages(t *testing.T) {
	c := newLedgerCell(t)
	exceptions := []config.Exception{{Rule: criticalRule, Expires: c.now.Add(time.Hour)}}
	c.applyOutput(c.ledger.Configure(&config.Evaluation{Exceptions: exceptions}, 0))
	c.send(formatNode("node1", "", 0), formatBind("p1", "n", "node1"))
	require.Empty(t, c.reviewAfter(time.Hour))
	require.True(t, c.ledger.Findings()[0].Excepted)
	c.applyOutput(c.ledger.Apply(nil, c.now))
	require.False(t, c.ledger.Findings()[0].Excepted)
	c.requirePages(fmt.Sprintf("2:existing-conditions:%d", c.now.Unix()))
	c.send(`"unbind":{"pod":"p1"}`)
	require.Empty(t, c.reviewAfter(time.Hour))
}

func TestUnprotectedNamespacePagesByTheSourcesClock(t *testing.T) {
	for duration, expectedCount := range map[time.Duration]int{time.Second: 0, 6 * time.Second: 1} {
		c := newLedgerCell(t)
		formatTime := func(at time.Time) string { return `"time":"` + at.Format(time.RFC3339) + `",` }
		start := c.now
		c.send(formatNamespace("acme"), formatNode("node1", "", 9), formatTime(start)+formatBind("p1", "acme", "node1"))
		// The policy waits behind a gap.
		c.now = c.now.Add(30 * time.Second)
		c.send(formatTime(start.Add(duration)) + formatPolicy("acme"))
		require.Len(t, c.reviewAfter(0), expectedCount, "unprotected for %v", duration)
	}
}

func TestAdoptionPagesOnceAndOnlyForWhatLasts(t *testing.T) {
	for hasPolicy, expectedCount := range map[bool]int{true: 0, false: 1} {
		c := newLedgerCell(t)
		c.send(formatNode("node1", "", 100))
		for index := range 20 {
			name := fmt.Sprint("namespace", index)
			c.send(fmt.Sprintf(`"put_namespace":{"name":%q,"adoptable":true}`, name), formatBind(name, name, "node1"), formatNamespace(name))
			if hasPolicy {
				c.send(formatPolicy(name))
			}
			c.reviewAfter(time.Second)
		}
		c.reviewAfter(time.Minute)
		require.Len(t, c.deliver("pager"), expectedCount, "with policies: %v", hasPolicy)
	}
}

// Whatever a faulty fleet does, a condition that has paged is in an open incident exactly as long as it stands.
func TestIncidentsFollowTheLedgersFindings(t *testing.T) {
	for seed := range uint64(3) {
		settings, err := simulator.NewConfig(simulator.PresetTiny)
		require.NoError(t, err)
		settings.Seed, settings.SnapshotRate, settings.LossRate = seed, 0, 0
		fleet, err := simulator.NewFleet(settings)
		require.NoError(t, err)
		c, source := newLedgerCell(t), fleet.Clusters[0]
		c.epoch, c.ledger = source.Name, ledger.New(source.Name, ledger.Options{})
		c.settings.Incidents.ResolveAfter = config.Duration(time.Second)
		c.applyConfig()
		var paged []api.Evidence
		for range 100 {
			for range 100 {
				next := source.Next(c.now.UnixNano()).Action
				output := c.ledger.Apply([]*action.Action{&next}, c.now)
				for _, alert := range output.Alerts {
					paged = append(paged, slices.DeleteFunc(slices.Clone(alert.Evidence), func(evidence api.Evidence) bool {
						rule := rules.Find(evidence.Rule)
						return alert.FirstSnapshot || rule.GetPageAfter(rule.Severity) > 0
					})...)
				}
				c.applyOutput(output)
			}
			c.now = c.now.Add(2 * time.Second)
			c.applyReview(incident.Review{Current: []string{source.Name}})
			paged = slices.DeleteFunc(paged, func(evidence api.Evidence) bool { return !c.isActive(evidence.Condition) })
			c.requireOpenExactlyFor(paged)
		}
		require.Greater(t, len(c.tracker.List(api.IncidentFilter{}, true)), 20)
	}
}

func (c *ledgerCell) isActive(key api.ConditionKey) bool {
	_, isActive := c.ledger.GetFinding(key)
	return isActive
}

func (c *ledgerCell) requireOpenExactlyFor(paged []api.Evidence) {
	open := c.listOpen()
	for _, listed := range open {
		if c.now.Sub(listed.UpdatedAt) >= time.Second {
			require.True(c.t, listed.Subjects[0].Active, "%s has not resolved", listed.ID)
		}
		for _, subject := range listed.Subjects {
			if subject.Active && subject.Subject != (api.Subject{}) {
				require.True(c.t, c.isActive(subject.Condition), "%s: %s", listed.ID, subject.Summary)
			}
		}
	}
	for _, evidence := range paged {
		require.True(c.t, slices.ContainsFunc(open, func(listed api.Incident) bool {
			return listed.ActiveCount > len(listed.Subjects) && listed.Rule == evidence.Rule ||
				slices.ContainsFunc(listed.Subjects, func(subject api.IncidentSubject) bool {
					return subject.Active && subject.Condition == evidence.Condition
				})
		}), "no open incident has %s", evidence.Summary)
	}
}
