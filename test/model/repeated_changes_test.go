package model_test

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/action"
)

// drawRepeatedChanges returns a transaction that may change an object several times. Its pods list claim0 and claim1.
func (s *source) drawRepeatedChanges(t *rapid.T) *action.Transaction {
	transaction := &action.Transaction{Parts: 1}
	for _, kind := range listOf(rapid.SampledFrom(s.kinds), 8).Draw(t, "change_kinds") {
		change := s.drawBody(t, kind)
		// The model knows only the last bind of a pod, which does not tell whether it was admitted or has moved and returned.
		switch body := change.(type) {
		case *action.Bind:
			body.Admitted, body.HostAccess, body.Ingress, body.Namespace = false, nil, action.IngressClosed, "ns0"
			body.Claims = []string{"claim0", "claim1"}
		case *action.PutNode:
			body.Tenant, body.UID, body.Retained = "", "", nil
		case *action.PutPool:
			body.Tenant = ""
		}
		transaction.Changes = append(transaction.Changes, change)
	}
	return transaction
}

func TestRepeatedChangesMatchModel(t *testing.T) {
	t.Parallel()
	for name, kinds := range map[string][]action.Kind{
		"claims": {action.KindAllocate, action.KindRelease, action.KindAllocate, action.KindPutPool},
		"pods":   {action.KindBind, action.KindUnbind, action.KindBind, action.KindPutNode, action.KindPutQuota},
	} {
		t.Run(name, func(t *testing.T) {
			rapid.Check(t, func(t *rapid.T) {
				mix, machine := source{kinds: kinds, families: action.Families}, newConditionMachine(t, ruleCounts{})
				defer func() { t.Logf("history:\n%s", formatActions(machine.history)) }()
				commitBody := func(t *rapid.T, body action.Body) {
					machine.commitAction(t, &action.Action{Cluster: ledgerCluster, Version: int64(len(machine.history) + 1), PrevVersion: int64(len(machine.history)), Body: body})
				}
				for _, body := range []action.Body{
					&action.PutNamespace{Name: "ns0", Tenant: "acme"}, &action.PutNode{Name: "node0"}, &action.PutNode{Name: "node1"},
					&action.Allocate{Claim: "claim0", Namespace: "ns0"}, &action.Allocate{Claim: "claim1", Namespace: "ns0"},
					&action.Bind{Pod: "pod0", Namespace: "ns0", Node: "node0", Ingress: action.IngressClosed, Claims: []string{"claim0", "claim1"}},
				} {
					commitBody(t, body)
				}
				t.Repeat(map[string]func(*rapid.T){"commit": func(t *rapid.T) { commitBody(t, mix.drawRepeatedChanges(t)) }, "checkpoint": machine.restoreCheckpoint})
			})
		})
	}
}
