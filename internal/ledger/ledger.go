// Package ledger applies the actions of one cluster in version order and judges each against the rules.
package ledger

import (
	"io"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
)

// Options tunes a Ledger. No option changes a verdict or its evidence.
type Options struct {
	// Shards is the number of tenant ledgers and of counter owners. 0 selects the default.
	Shards int
	// ParallelBatchSize is the smallest batch whose shards run in parallel. 0 selects the default.
	ParallelBatchSize int
}

// Ledger is the state of one cluster. Its methods must not be called concurrently.
type Ledger struct{}

// New returns the empty ledger of cluster, whose name may have an epoch suffix.
func New(cluster string, options Options) *Ledger { panic("not implemented") }

// Load reads what Frozen.WriteTo wrote, and no byte more. The configuration is not stored: call Configure next.
func Load(reader io.Reader, cluster string, options Options) (*Ledger, error) {
	panic("not implemented")
}

// Configure sets the configuration of all later calls. nil selects the defaults.
func (l *Ledger) Configure(evaluation *config.Evaluation) { panic("not implemented") }

// Apply applies canonical actions, given in version order, and returns one alert for each violation, in the same order.
// The parts of a snapshot must be merged into one action. Exceptions expire by now. Apply keeps no reference to
// actions, and leaves Alert.Seq and Alert.RaisedAt unset. A panic in a shard is raised again in the caller.
func (l *Ledger) Apply(actions []*action.Action, now time.Time) []api.Alert { panic("not implemented") }

// Version returns the version of the last applied action, 0 if there is none.
func (l *Ledger) Version() int64 { panic("not implemented") }

// Findings returns the standing conditions and the inventory drift, sorted by rule and subject.
func (l *Ledger) Findings() []api.Finding { panic("not implemented") }

// IsStanding reports whether subject, taken from an alert's evidence, is still in the condition of rule.
func (l *Ledger) IsStanding(rule api.Rule, subject api.Subject) bool { panic("not implemented") }

// Coverage returns the coverage gaps that the newest snapshot stated.
func (l *Ledger) Coverage() []action.CoverageGap { panic("not implemented") }

// Frozen is an immutable view of a Ledger.
type Frozen struct{}

// Freeze returns a view of the current state, which later calls of Apply do not change.
func (l *Ledger) Freeze() *Frozen { panic("not implemented") }

// WriteTo encodes the view. It may run concurrently with the methods of the Ledger.
func (f *Frozen) WriteTo(writer io.Writer) (int64, error) { panic("not implemented") }
