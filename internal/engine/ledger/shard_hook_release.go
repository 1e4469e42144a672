//go:build !invariants && !faults

package ledger

func (*pipeline) runShardHook(int) {}
