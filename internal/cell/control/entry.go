package control

import (
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

// MaxCommandBytes bounds Command.Payload and Configure.Config.
const MaxCommandBytes = 2 << 20

// Entry is one entry of the control log. It has results, or one of the other payloads.
type Entry struct {
	// Time is the cell's time on the proposing node. It can be lower than that of the preceding entry.
	Time time.Time
	// ID, unless it is 0, lets the proposer recognize the entry. Repeated proposals have the same ID.
	ID uint64

	Results   []Result
	Configure *Configure
	// FeatureVersion, unless it is 0, activates that version.
	FeatureVersion uint64
	Command        *Command
	Dispute        *Dispute
	// DataLossID, unless it is 0, says that no published position depends on an entry which that loss has taken.
	DataLossID uint64
}

// Result is an encoded cluster.Result with the fields that decide whether it is accepted, so that a rejected one is
// never decoded.
type Result struct {
	Name     string
	From, To cluster.Position
	Data     []byte
}

// NewResult encodes result for the nodes of a feature version.
func NewResult(result *cluster.Result, version feature.Version) Result {
	return Result{Name: result.Name, From: result.From, To: result.To, Data: result.EncodeOutcome(version)}
}

// Decode is the inverse of NewResult.
func (r *Result) Decode() (*cluster.Result, error) {
	decoded := &cluster.Result{Name: r.Name, From: r.From, To: r.To}
	return decoded, decoded.DecodeOutcome(r.Data)
}

// Configure replaces the configuration if its revision is still ExpectedRevision.
type Configure struct {
	ExpectedRevision uint64
	// Config is a config.Config in JSON.
	Config []byte
}

// Command is an opaque payload for the state machine of that name.
type Command struct {
	Machine string
	Payload []byte
}

// Dispute replaces a cluster's published position From by To, which a majority of the cell computed for the same step.
// A large correction takes several disputes, of which all but the last leave the position as it is.
type Dispute struct {
	Name     string
	From, To cluster.Position
	// Windows holds, for every epoch, the versions whose published verdicts may be wrong.
	Windows []Window
	// Correction is an encoded cluster.Result with the outcome of the majority's cluster.Correction.
	Correction []byte
}

// IsFinal reports whether the dispute replaces the published position.
func (d *Dispute) IsFinal() bool { return d.To != d.From }

// Window is a range of versions in one epoch. It is empty if From exceeds To.
type Window struct {
	Cluster string
	api.VersionRange
}
