package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestReconciliationMustEndNoPage(t *testing.T) {
	openedAt, sentAt := time.Unix(1000, 0), time.Unix(2000, 0)
	omitIncident := func(list *Page) { list.OpenIncidents["eu-1"] = nil }
	for name, example := range map[string]struct {
		change func(list *Page)
		// resolvedAt, unless it is zero, is the time in a resolution that arrives after the list.
		resolvedAt       time.Time
		isGroup, isValid bool
	}{
		"Listed":              {change: func(*Page) {}, isValid: true},
		"OpenedLater":         {change: func(list *Page) { list.OpenIncidents["eu-1"], list.OpenedBefore = nil, openedAt }, isValid: true},
		"OtherCluster":        {change: func(list *Page) { list.OpenIncidents = map[string][]string{"us-1": nil} }, isValid: true},
		"OvertakesResolution": {change: omitIncident, resolvedAt: sentAt.Add(-time.Millisecond), isValid: true},
		"ListedGroup":         {change: func(*Page) {}, isGroup: true, isValid: true},
		"Omitted":             {change: omitIncident},
		"OmittedGroup":        {change: omitIncident, isGroup: true},
		"ResolvedLater":       {change: omitIncident, resolvedAt: sentAt.Add(time.Minute)},
		"Empty":               {change: func(list *Page) { list.OpenIncidents = nil }},
		"NoTime":              {change: func(list *Page) { list.OpenedBefore = time.Time{} }},
		"KeyOfUnknownNode":    {change: func(list *Page) { list.Key = "n9:2000000:reconciled" }},
		"KeyWithOtherTime":    {change: func(list *Page) { list.Key = "n1:2000001:reconciled" }},
		"UnknownCluster":      {change: func(list *Page) { list.OpenIncidents["eu-9"] = nil }},
		"NameWithEpoch":       {change: func(list *Page) { list.OpenIncidents["eu-1@2"] = nil }},
		"CellWithoutRestore":  {change: func(list *Page) { list.OpenIncidents["cell:"] = nil }},
	} {
		list := Page{Key: "n1:2000000:reconciled", Timestamp: sentAt, OpenIncidents: map[string][]string{"eu-1": {"id"}}, OpenedBefore: openedAt.Add(time.Second)}
		example.change(&list)
		c := &checker{errorCounts: map[error]int{}, History: &History{
			Clusters: map[string]*Cluster{"eu-1@2": {}, "us-1": {}}, Nodes: map[string]*Node{"url": {Name: "n1"}},
		}}
		if !example.resolvedAt.IsZero() {
			c.Pages = []Page{{IncidentID: "id", Type: api.NotificationIncidentResolved, Timestamp: example.resolvedAt}}
		}
		opening := Page{IncidentID: "id", Cluster: "eu-1@2", OpenedAt: openedAt}
		if example.isGroup {
			opening.Cluster, opening.Clusters = "", []string{"eu-1"}
		}
		c.checkReconciliation(list, map[string]Page{"id": opening}, nil, false)
		require.Equal(t, example.isValid, len(c.errors) == 0, name)
	}
}
