package history

import (
	"regexp"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// groupThreshold is the number of incidents of one rule and actor that page before a group does.
const groupThreshold = 10

var (
	groupIDPattern   = regexp.MustCompile(`^(([^:]+):.+):group:\d+$`)
	groupUpdateInfix = regexp.MustCompile(`:update-\d+(:opened)$`)
)

// IncidentList is a successful reply of GET /v1/incidents?resolved=true, whose request began at Start.
type IncidentList struct {
	Start     time.Duration
	Incidents []api.Incident
}

// ListUnpagedGroups returns the IDs of the groups in l for which pages have no opening, or lack a tenant.
func (l *IncidentList) ListUnpagedGroups(pages []Page) (ids []string) {
	for _, group := range l.Incidents {
		if len(group.Clusters) == 0 {
			continue
		}
		isOpened, missingTenants := false, slices.Clone(group.Tenants)
		for _, page := range pages {
			if page.IncidentID == group.ID {
				isOpened = isOpened || page.Type == api.NotificationIncidentOpened
				missingTenants = slices.DeleteFunc(missingTenants, func(tenant string) bool { return slices.Contains(page.Tenants, tenant) })
			}
		}
		if !isOpened || len(missingTenants) > 0 {
			ids = append(ids, group.ID)
		}
	}
	return ids
}

// checkGroupOpening requires a cause for the group's first member, and a violation of its rule in each of its clusters.
func (c *checker) checkGroupOpening(page Page) {
	parts := groupIDPattern.FindStringSubmatch(page.IncidentID)
	if parts == nil || page.Cluster != "" || groupUpdateInfix.ReplaceAllString(page.Key, "$1") != page.IncidentID+":opened" {
		c.reportError(ErrPage, "the webhook received the group %+v, which has a wrong ID, cluster or key", page)
		return
	}
	c.checkOpening(Page{Key: parts[1] + ":opened", IncidentID: parts[1], Cluster: parts[2], Rule: page.Rule, ReceivedAt: page.ReceivedAt})
	for _, name := range page.Clusters {
		if !c.hasViolation(name, page.Rule) {
			c.reportError(ErrPage, "the group %s names cluster %s, which has no violation of %s", page.IncidentID, name, page.Rule)
		}
	}
}

func (c *checker) hasViolation(name string, rule api.Rule) bool {
	for epoch, cluster := range c.Clusters {
		if action.SelectsCluster(name, epoch) {
			for _, verdict := range cluster.Expected.NotSafe {
				if slices.Contains(verdict.Rules, rule) {
					return true
				}
			}
		}
	}
	return false
}

// checkGroups compares the final list of incidents with itself, and with the first opening and resolution of each incident.
func (c *checker) checkGroups(opened, resolved map[string]Page, hasRestore bool) {
	if c.FinalIncidents == nil {
		return
	}
	for _, id := range c.FinalIncidents.ListUnpagedGroups(c.Pages) {
		c.reportError(ErrPage, "the webhook never received the opening of the group %s, or one of its tenants", id)
	}
	groups, openCounts := map[string]api.Incident{}, map[string]int{}
	for _, listed := range c.FinalIncidents.Incidents {
		if len(listed.Clusters) > 0 {
			groups[listed.ID] = listed
		}
	}
	for _, member := range c.FinalIncidents.Incidents {
		if member.Group == "" {
			continue
		}
		group, isListed := groups[member.Group]
		name, _ := action.SplitEpoch(member.Cluster)
		if member.Resolution == "" {
			openCounts[member.Group]++
		}
		switch _, isPaged := opened[member.ID]; {
		case isPaged && !hasRestore:
			c.reportError(ErrPage, "the webhook received the opening of %s, for which the group %s pages", member.ID, member.Group)
		case member.Resolution == "" && (!isListed || group.Resolution != ""):
			c.reportError(ErrPage, "the group %s has ended before its member %s", member.Group, member.ID)
		case isListed && (group.Rule != member.Rule || group.Actor != member.Actor || group.Severity != member.Severity || !slices.Contains(group.Clusters, name)):
			c.reportError(ErrPage, "the group %s pages for %s, which is a different breach", group.ID, member.ID)
		}
	}
	for id, group := range groups {
		if group.MemberCount != openCounts[id] || group.Resolution == "" && openCounts[id] == 0 {
			c.reportError(ErrPage, "the group %s counts %d members and has the resolution %q, but %d are open", id, group.MemberCount, group.Resolution, openCounts[id])
		}
		if resolution, isResolved := resolved[id]; isResolved && group.Resolution == "" && resolution.ReceivedAt < c.FinalIncidents.Start && !hasRestore {
			c.reportError(ErrPage, "the webhook received the resolution of the open group %s", id)
		}
		c.checkGroupThreshold(group, opened)
	}
}

// checkGroupThreshold requires that enough incidents like group, of several clusters, have not been grouped.
func (c *checker) checkGroupThreshold(group api.Incident, opened map[string]Page) {
	clustersByID := map[string]string{}
	for id, page := range opened {
		if page.Cluster != "" && page.Rule == group.Rule && page.Actor == group.Actor {
			clustersByID[id] = page.Cluster
		}
	}
	for _, listed := range c.FinalIncidents.Incidents { // Their openings may still be in flight.
		if listed.Cluster != "" && listed.Group == "" && listed.Rule == group.Rule && listed.Actor == group.Actor {
			clustersByID[listed.ID] = listed.Cluster
		}
	}
	names := slices.Clone(group.Clusters)
	for _, epoch := range clustersByID {
		if name, _ := action.SplitEpoch(epoch); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	if len(clustersByID) < groupThreshold || len(names) < 2 {
		c.reportError(ErrPage, "the group %s has opened after %d pages in the clusters %v", group.ID, len(clustersByID), names)
	}
}
