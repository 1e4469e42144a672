package config

import "cmp"

// DefaultLedgerBytes is the default of Limits.LedgerBytes.
const DefaultLedgerBytes = 2 << 30

// Limits bounds what one cluster may cost the cell.
type Limits struct {
	// LedgerBytes bounds the ledger of each cluster.
	LedgerBytes Quantity `json:"ledger_bytes,omitempty"`
}

// GetLedgerBytes returns LedgerBytes or its default.
func (l Limits) GetLedgerBytes() int64 { return cmp.Or(int64(l.LedgerBytes), DefaultLedgerBytes) }
