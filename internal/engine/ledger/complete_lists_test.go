package ledger

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// addTenants returns count sorted names of at least nameLength bytes, each of which owns the namespace with its index.
func (s *script) addTenants(count, nameLength int) (tenants []string) {
	var changes []string
	for index := range count {
		tenants = append(tenants, fmt.Sprintf("t%0*d", nameLength-1, index))
		changes = append(changes, fmt.Sprintf(`"put_namespace":{"name":"%d","tenant":%q}`, index, tenants[index]))
	}
	for chunk := range slices.Chunk(changes, 1000) {
		s.requireSafe(formatTransaction(chunk...))
	}
	return tenants
}

// applyForEach applies one transaction that has templates for each index below count, with # replaced by it.
func (s *script) applyForEach(count int, templates ...string) api.Alert {
	var changes []string
	for index := range count {
		for _, template := range templates {
			changes = append(changes, strings.ReplaceAll(template, "#", fmt.Sprint(index)))
		}
	}
	return s.applyAction(formatTransaction(changes...))
}

const (
	smallNode      = `"put_node":{"name":"node#","capacity":{"cpu":1}}`
	oversizedBind  = `"bind":{"pod":"p#","namespace":"#","node":"node#","requests":{"cpu":2},"ingress":"closed"}`
	deviceClaim    = `"allocate":{"claim":"c#","namespace":"#","devices":[{"pool":"pool","device":"d"}]}`
	oneDevicesPool = `"put_pool":{"name":"pool","devices":[{"name":"d"}]}`
)

func TestAlertListsExactlyItsTenantsAndNodes(t *testing.T) {
	for _, count := range []int{api.MaxListedNodes, api.MaxAlertTenants, api.MaxAlertTenants + 4, 6 * api.MaxAlertTenants} {
		s := newScript(t)
		tenants := s.addTenants(count, 8)
		alert := s.applyForEach(count, smallNode, oversizedBind)
		require.Equal(t, tenants, alert.Tenants)
		require.Len(t, alert.OmittedEvidence[0].Tenants, count-len(alert.Evidence))
		require.True(t, (&api.AlertFilter{Tenant: tenants[count-1], Node: "node99"}).Matches(&alert))
		require.False(t, (&api.AlertFilter{Tenant: "unaffected"}).Matches(&alert), count)
		require.False(t, (&api.AlertFilter{Node: "unaffected"}).Matches(&alert), count)
	}
}

func TestDeviceConflictFollowsTheTenantsOfManyHolds(t *testing.T) {
	const count = api.MaxAlertTenants + 3
	s := newScript(t)
	tenants := s.addTenants(count, 8)
	s.requireSafe(oneDevicesPool)
	require.Equal(t, tenants, s.applyForEach(count, deviceClaim).Tenants)
	for index := range 6 {
		s.requireSafe(fmt.Sprintf(`"release":{"claim":"c%d"}`, index))
		require.Equal(t, tenants[index+1:], s.Findings()[0].Tenants)
	}
	for index := 5; index >= 0; index-- {
		require.Equal(t, tenants[index:], s.applyAction(strings.ReplaceAll(deviceClaim, "#", fmt.Sprint(index))).Tenants)
	}
}

// Complete lists in each alert of a storm on one counter would take memory in the square of its tenants.
func TestAlertsOfOneSubjectHaveBoundedLists(t *testing.T) {
	const maxCount = 4000
	for _, templates := range [][2]string{
		{`"put_node":{"name":"n","capacity":{"cpu":1}}`, strings.Replace(oversizedBind, "node#", "n", 1)},
		{oneDevicesPool, deviceClaim},
	} {
		s := newScript(t)
		tenants := s.addTenants(maxCount+1, 8)
		s.requireSafe(templates[0])
		require.Equal(t, tenants[:maxCount], s.applyForEach(maxCount, templates[1]).Tenants)
		alert := s.applyAction(strings.ReplaceAll(templates[1], "#", fmt.Sprint(maxCount)))
		require.Equal(t, tenants[:api.MaxAlertTenants], alert.Tenants)
		require.True(t, (&api.AlertFilter{Tenant: tenants[maxCount]}).Matches(&alert))
		require.Equal(t, tenants, s.Findings()[0].Tenants)
	}
}

func TestOpenBugTruncatedListsMatchUnaffectedNames(t *testing.T) {
	for _, truncated := range []struct {
		version    int
		nameLength int
	}{{feature.Release030, 8}, {feature.Release031, 512}} {
		const count = 5 * api.MaxAlertTenants
		s := newScript(t)
		s.Configure(nil, truncated.version)
		tenants := s.addTenants(count, truncated.nameLength)
		alert := s.applyForEach(count, smallNode, oversizedBind)
		require.Equal(t, tenants[:api.MaxAlertTenants], alert.Tenants)
		require.Len(t, alert.OmittedEvidence[0].Nodes, api.MaxListedNodes)
		require.True(t, (&api.AlertFilter{Tenant: "unaffected", Node: "unaffected"}).Matches(&alert))
	}
	t.Skip("expected failure: the alert lacks the later names")
}

func TestFindingOfASeizedNamespaceListsItsFormerOwners(t *testing.T) {
	const seizure = `"tenant":%[1]q,"put_namespace":{"name":"prod","tenant":%[1]q}`
	s := newScript(t)
	s.requireSafe(`"put_namespace":{"name":"prod","tenant":"acme"}`)
	byteCount := s.CountBytes()
	requireTenants := func(expected ...string) {
		t.Helper()
		s.reload(nil)
		findings, _ := s.ListFindings(FindingQuery{Rule: api.RuleCrossTenantWrite})
		require.Len(t, findings, 1)
		require.Equal(t, expected, findings[0].Tenants)
	}
	s.applyAction(fmt.Sprintf(seizure, "globex"))
	requireTenants("acme", "globex")
	s.applyAction(fmt.Sprintf(seizure, "initech"))
	requireTenants("acme", "globex", "initech")

	s.requireSafe(`"put_namespace":{"name":"prod","tenant":"acme"}`)
	require.Equal(t, byteCount, s.CountBytes())
	s.applyAction(`"tenant":"umbrella","put_namespace":{"name":"prod","tenant":"acme"}`)
	requireTenants("acme")
}
