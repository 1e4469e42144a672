package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReconciliationMustEndNoPage(t *testing.T) {
	openedAt := time.Unix(1000, 0)
	opened := map[string]Page{"id": {IncidentID: "id", Cluster: "eu-1@2", OpenedAt: openedAt}}
	for name, example := range map[string]struct {
		list    Page
		isValid bool
	}{
		"Listed":       {Page{OpenIncidents: map[string][]string{"eu-1": {"id"}}, OpenedBefore: openedAt.Add(time.Second)}, true},
		"OpenedLater":  {Page{OpenIncidents: map[string][]string{"eu-1": nil}, OpenedBefore: openedAt}, true},
		"OtherCluster": {Page{OpenIncidents: map[string][]string{"us-1": nil}, OpenedBefore: openedAt.Add(time.Second)}, true},
		"Omitted":      {Page{OpenIncidents: map[string][]string{"eu-1": nil}, OpenedBefore: openedAt.Add(time.Second)}, false},
		"Empty":        {Page{}, false},
	} {
		c := &checker{errorCounts: map[error]int{}}
		c.checkReconciliation(example.list, opened, nil)
		require.Equal(t, example.isValid, len(c.errors) == 0, name)
	}
}
