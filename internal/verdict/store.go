// Package verdict stores committed verdicts and alerts, and answers queries about them.
package verdict

import (
	"errors"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/kv"
)

// Query errors.
var (
	ErrClosed   = errors.New("store is closed")
	ErrNotFound = errors.New("not found")
	ErrExpired  = errors.New("expired")
)

// Options configures a Store.
type Options struct{ Storage kv.Options }

// Retention limits what the store keeps. A zero field selects its default.
type Retention struct {
	VerdictAge, AlertAge     time.Duration
	VerdictBytes, AlertBytes int64
}

// ClusterState is the committed state of a cluster.
type ClusterState struct {
	Cluster string
	evaluator.ChainState
	LostWindows  []api.VersionRange
	SourceFaults []api.SourceFault
	Coverage     []action.CoverageGap
	// ExpiredVersion is the highest version whose verdict retention has removed.
	ExpiredVersion int64
}

// Store holds verdicts and alerts. Apply, SetRetention and Freeze must be called serially, in control log order.
type Store struct{}

// Open restores the state in checkpointDirectory, or starts empty if that is "".
func Open(checkpointDirectory string, options Options) (*Store, error) { panic("not implemented") }

// Apply adds a committed result, and returns its alerts with Seq and RaisedAt set.
func (s *Store) Apply(result *evaluator.Result, committedAt time.Time) ([]api.Alert, error) {
	panic("not implemented")
}

// SetRetention replaces the limits.
func (s *Store) SetRetention(retention Retention) { panic("not implemented") }

// Freeze returns a view of the current state.
func (s *Store) Freeze() (*kv.Checkpoint, error) { panic("not implemented") }

// Close makes running and later queries return ErrClosed.
func (s *Store) Close() error { panic("not implemented") }

// Clusters returns every cluster, sorted by name.
func (s *Store) Clusters() []ClusterState { panic("not implemented") }

// ScanVerdicts passes the verdicts of versions from to to, as chunks of JSON lines, to write.
func (s *Store) ScanVerdicts(cluster string, from, to int64, write func(lines []byte) error) error {
	panic("not implemented")
}

// Window summarizes the verdicts of versions from to to.
func (s *Store) Window(cluster string, from, to int64) (api.WindowResult, error) {
	panic("not implemented")
}

// ScanAlerts passes each match, as a JSON line with its newline, to visit. It returns the cursor to resume after.
func (s *Store) ScanAlerts(query api.AlertQuery, visit func(seq uint64, line []byte) error) (uint64, error) {
	panic("not implemented")
}

// FindAlert returns the JSON line of the alert of one action.
func (s *Store) FindAlert(cluster string, version int64) ([]byte, error) { panic("not implemented") }

// WatchAlerts returns the newest seq, and a channel that is closed at the next alert or at Close.
func (s *Store) WatchAlerts() (uint64, <-chan struct{}) { panic("not implemented") }
