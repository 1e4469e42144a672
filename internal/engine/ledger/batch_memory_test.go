package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/report"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/router"
)

// heapObserver is a router.Observer that records the largest size of a ledger's heap after an action, and of its batches.
type heapObserver struct{ peakBytes, peakActionCount int64 }

func (*heapObserver) ObserveChange(action.Body, bool) {}

func (*heapObserver) ObservePlacement(router.Placement) {}

func (o *heapObserver) FinishAction(reporter *report.Reporter) {
	o.peakBytes = max(o.peakBytes, reporter.Heap.CountBytes())
	o.peakActionCount = max(o.peakActionCount, int64(reporter.ActionIndex)+1)
}

// Each action moves every listing of the claim and changes its condition, and a batch frees neither before its end.
func TestMemoryOfBatchDoesNotGrowWithItsActions(t *testing.T) {
	measurePeakBytes := func(releaseCount int) int64 {
		allocate := &action.Allocate{Claim: "shared", Namespace: "batch"}
		bodies := []action.Body{allocate}
		for index := range 4000 {
			bodies = append(bodies, &action.Bind{Pod: fmt.Sprint("p", index), Namespace: "batch", Node: "node1", Claims: []string{"shared"}})
		}
		for range releaseCount {
			bodies = append(bodies, &action.Release{Claim: "shared"}, &action.Transaction{Parts: 1, Changes: []action.Body{allocate}})
		}
		measured, observer := New(scriptCluster, Options{}), new(heapObserver)
		defer measured.Close()
		measured.pipeline.router.SetObserver(observer)
		output := measured.Apply(wrapBodies(bodies...), time.Time{})
		require.Len(t, output.Alerts, releaseCount)
		require.Len(t, output.Cleared, releaseCount)
		require.EqualValues(t, len(bodies), measured.Version())
		return observer.peakBytes
	}
	require.Less(t, measurePeakBytes(45), 2*measurePeakBytes(9))
}

// Each action is a violation for every tenant on the node.
func TestBatchOfDedicationsBoundsItsConditionChanges(t *testing.T) {
	const tenantCount, dedicationCount = 4000, 60
	measured, observer := New(scriptCluster, Options{}), new(heapObserver)
	defer measured.Close()
	var tenants, dedications []action.Body
	for index := range tenantCount {
		name := fmt.Sprint("t", index)
		tenants = append(tenants, &action.PutNamespace{Name: name, Tenant: name}, &action.Bind{Pod: name, Namespace: name, Node: "node1", Ingress: action.IngressClosed})
	}
	for range dedicationCount {
		dedications = append(dedications, &action.PutNode{Name: "node1", Tenant: "bank"}, &action.PutNode{Name: "node1", Tenant: "globex"})
	}
	measured.Apply(wrapBodies(tenants...), time.Time{})
	measured.pipeline.router.SetObserver(observer)
	require.Len(t, measured.Apply(renumberActions(measured, wrapBodies(dedications...)), time.Time{}).Alerts, len(dedications))
	require.Less(t, observer.peakActionCount*tenantCount, int64(300_000))
}
