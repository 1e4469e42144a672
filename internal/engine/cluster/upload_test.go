package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

func TestPartsOfTwoUploadsNeverCompleteEachOther(t *testing.T) {
	objects := []action.Body{&action.PutNode{Name: "node1"}}
	for name, buildPart := range map[string]func(index int, upload string) action.Body{
		"snapshot": func(index int, upload string) action.Body {
			return &action.Snapshot{Part: index, Parts: 2, Objects: objects, Upload: upload}
		},
		"transaction": func(index int, upload string) action.Body {
			return &action.Transaction{Part: index, Parts: 2, Changes: objects, Upload: upload}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for secondUpload, expected := range map[string]api.Outcome{"first": api.OutcomeSafe, "second": api.OutcomeUnchecked, "": api.OutcomeUnchecked} {
				c := newPublishedCluster(t)
				c.sendActions(newAction("a", 3, buildPart(0, "first")))
				c.sendActions(newAction("a", 3, buildPart(1, secondUpload)))
				c.requireVerdict(3, expected)
				require.Equal(t, expected == api.OutcomeUnchecked, c.getState().NeedsSnapshot)
				c.sendActions(newSnapshot("a", 3, 4))
				c.requireVerdict(4, api.OutcomeSafe)
			}
		})
	}
}
