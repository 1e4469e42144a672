// Package export writes a window of one cluster's history with its starting ledger, and evaluates such a file again.
//
// Write replays the retained log on a private copy of the cluster, so it never delays the live one. Evaluate computes
// the verdict and the alert of each evaluated action anew. The order of evaluation and the verdicts of the other actions,
// which are unchecked, are copied from the cell, since they record what it had received. docs/internals/formats/export.md describes the file.
package export

import (
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

const (
	// Signature is the start of every export.
	Signature     = `{"export":`
	formatVersion = 2
	// actionSignature is the start of a line that is an action instead of a record.
	actionSignature = `{"cluster":`
	maxLineBytes    = 1 << 30
	// ledgerFormat names the record stream around the starting ledger.
	ledgerFormat = "plimsoll-export-ledger/1"
)

// Window is the versions of Cluster from From to To, both included.
type Window struct {
	Cluster string `json:"cluster"`
	From    int64  `json:"from"`
	To      int64  `json:"to"`
}

type header struct {
	Format int `json:"format"`
	Window
}

// record is a line of an export. One of its fields is set, or Config with FeatureVersion.
type record struct {
	Export *header `json:"export,omitempty"`
	// Ledger is the next chunk of the state before the first action.
	Ledger []byte `json:"ledger,omitempty"`
	// Config and FeatureVersion apply to the actions that follow them.
	Config         *config.Evaluation `json:"config,omitempty"`
	FeatureVersion uint64             `json:"feature_version,omitempty"`
	// Block is an action that is too large for a JSON line.
	Block []byte `json:"block,omitempty"`
	// EvaluatedAt is the time at which the cell evaluated the actions since the preceding such record.
	EvaluatedAt *time.Time `json:"evaluated_at,omitempty"`
	Unchecked   []int64    `json:"unchecked,omitempty"`
	// ReplacesAction, with EvaluatedAt, is chain.Assembled.ReplacesAction.
	ReplacesAction bool `json:"replaces_action,omitempty"`
	// UncheckedWindow is the requested versions, if the cell reads them as unchecked.
	UncheckedWindow *api.VersionRange `json:"unchecked_window,omitempty"`
	// Checksum is the CRC-32 of all preceding lines without their line ends, and ends the export.
	Checksum *uint32 `json:"checksum,omitempty"`
}
