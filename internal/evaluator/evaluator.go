// Package evaluator runs the version chain and the ledger of every cluster over a sequence of cuts.
package evaluator

import (
	"errors"
	"log/slog"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/kv"
	"github.com/to-harbor/plimsoll/internal/ledger"
)

// Options configures an Evaluator. The zero value keeps everything in memory.
type Options struct {
	Storage kv.Options
	Ledger  ledger.Options
	// Logger receives the stack of a panic. nil selects slog.Default.
	Logger *slog.Logger
	// SpillThreshold is the number of waiting actions of a cluster that stay in memory. 0 selects the default.
	SpillThreshold int
	// Budget is the number of actions of a cluster that one cut takes from the chain. 0 selects the default.
	// It must be equal on all nodes of a cell.
	Budget int
}

// Evaluator is the state of all clusters. Its methods must not be called concurrently.
type Evaluator struct{}

// Open restores the state that Frozen.WriteTo wrote to checkpointDirectory, or starts empty if that is "".
func Open(checkpointDirectory string, options Options) (*Evaluator, error) { panic("not implemented") }

// Apply evaluates cut. After an error, which only storage causes, the evaluator must be closed.
func (e *Evaluator) Apply(cut Cut) (*Result, error) { panic("not implemented") }

// CutNumber returns the number of the last applied cut.
func (e *Evaluator) CutNumber() uint64 { panic("not implemented") }

// Findings returns the findings of cluster, or of all clusters that are not retired if it is "".
func (e *Evaluator) Findings(cluster string) ([]api.Finding, error) { panic("not implemented") }

// IsStanding reports whether subject is still in the condition of rule.
func (e *Evaluator) IsStanding(cluster string, rule api.Rule, subject api.Subject) (bool, error) {
	panic("not implemented")
}

// Freeze returns a view of the current state. Only one view can exist at a time.
func (e *Evaluator) Freeze() (*kv.Checkpoint, error) { panic("not implemented") }

// Close releases the storage.
func (e *Evaluator) Close() error { panic("not implemented") }

// AppendBinary appends the encoding of the result to buffer.
func (r *Result) AppendBinary(buffer []byte) ([]byte, error) { panic("not implemented") }

// DecodeResult decodes what AppendBinary wrote.
func DecodeResult(data []byte) (*Result, error) { panic("not implemented") }

// ErrOutOfOrder reports that the results so far depend on the input order.
var ErrOutOfOrder = errors.New("an action arrived after the chain had passed its version")

// RecordingOptions configures a Recording.
type RecordingOptions struct {
	Options
	Config *config.Evaluation
	// Now is the time by which exceptions expire.
	Now time.Time
	// Unordered defers all evaluation to Finish.
	Unordered bool
}

// Recording evaluates finite input.
type Recording struct{ *Evaluator }

// NewRecording returns a recording that passes each result to handle.
func NewRecording(options RecordingOptions, handle func(*Result) error) (*Recording, error) {
	panic("not implemented")
}

// Add adds the next batch of input.
func (r *Recording) Add(batch []action.Action) error { panic("not implemented") }

// Finish ends the input, and declares every open gap lost.
func (r *Recording) Finish() error { panic("not implemented") }
