package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

// newGroupHistory returns ten pages in cluster a, and then a group with one member in cluster b.
func newGroupHistory() *History {
	const rule, groupID = api.RuleNodeOvercommit, "b:1:node-overcommit:group:1000"
	h := &History{Clusters: map[string]*Cluster{}, FinalIncidents: &IncidentList{Start: 9 * time.Second}}
	for _, name := range []string{"a", "b"} {
		h.Clusters[name] = &Cluster{}
		for version := int64(1); version <= groupThreshold; version++ {
			h.Clusters[name].Expected.Append(version, Verdict{Outcome: api.OutcomeViolation, Rules: []api.Rule{rule}})
		}
	}
	opening := Page{Key: groupID + ":opened", Type: api.NotificationIncidentOpened, IncidentID: groupID, Rule: rule, Clusters: []string{"b"}}
	update := opening
	update.Key, update.Tenants = groupID+":update-1:opened", []string{"acme"}
	h.Pages = []Page{opening, update}
	for version := 1; version <= groupThreshold; version++ {
		id := fmt.Sprintf("a:%d:%s", version, rule)
		h.Pages = append(h.Pages, Page{Key: id + ":opened", Type: api.NotificationIncidentOpened, IncidentID: id, Cluster: "a", Rule: rule})
	}
	h.FinalIncidents.Incidents = []api.Incident{
		{ID: groupID, Rule: rule, Clusters: []string{"b"}, Tenants: []string{"acme"}, MemberCount: 1},
		{ID: "b:1:node-overcommit", Cluster: "b", Rule: rule, Group: groupID},
	}
	return h
}

func TestCheckDetectsEachDefectOfAGroup(t *testing.T) {
	addResolution := func(h *History) {
		id := h.Pages[0].IncidentID
		h.Pages = append(h.Pages, Page{Key: id + ":resolved", Type: api.NotificationIncidentResolved, IncidentID: id, Resolution: api.ResolutionCleared})
	}
	for name, addDefect := range map[string]func(h *History, group, member *api.Incident){
		"":                        func(*History, *api.Incident, *api.Incident) {},
		"no page":                 func(h *History, _, _ *api.Incident) { h.Pages = h.Pages[2:] },
		"tenant is never named":   func(h *History, _, _ *api.Incident) { h.Pages[1].Tenants = nil },
		"wrong key":               func(h *History, _, _ *api.Incident) { h.Pages[1].Key += ":2" },
		"cluster without a cause": func(h *History, _, _ *api.Incident) { h.Pages[1].Clusters = []string{"c"} },
		"too few earlier pages":   func(h *History, _, _ *api.Incident) { h.Pages = h.Pages[:len(h.Pages)-1] },
		"member is sent":          func(h *History, _, _ *api.Incident) { h.Pages[2].Group = "group" },
		"member pages too":        func(_ *History, _, member *api.Incident) { member.ID = "a:1:node-overcommit" },
		"different actor":         func(_ *History, _, member *api.Incident) { member.Actor = "other" },
		"group ends early":        func(_ *History, group, _ *api.Incident) { group.Resolution = api.ResolutionCleared },
		"group outlasts members": func(_ *History, group, member *api.Incident) {
			group.MemberCount, member.Resolution = 0, api.ResolutionCleared
		},
		"page ends early": func(h *History, _, _ *api.Incident) { addResolution(h) },
	} {
		c := &checker{History: newGroupHistory(), errorCounts: map[error]int{}}
		addDefect(c.History, &c.FinalIncidents.Incidents[0], &c.FinalIncidents.Incidents[1])
		c.checkIncidentPages(false)
		require.Equal(t, name == "", len(c.errors) == 0, "%s: %v", name, c.errors)
	}
}
