package node

import (
	"fmt"
	"time"

	"github.com/to-harbor/plimsoll/internal/alerting/incident"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// dataLossWarningDuration is how long a data loss stays among the warnings.
const dataLossWarningDuration = 24 * time.Hour

// reconciliation makes the logs agree again after a data loss, which ends each of them at a point of its own. The
// control log can then have the results of entries that no action log has.
//
// Invariants, until the control log has recorded replica.Status.DataLossID:
//   - No leader appends input, so a ReadIndex covers all the input that is left.
//   - The pipeline reads only input that is known to precede the record. A node that replays the logs later would
//     otherwise take new steps for the lost ones.
type reconciliation struct {
	*environment
	clock *cellClock
	// committedID is the last loss whose record this process has seen, and publishedID the last that its pipeline has published.
	committedID, publishedID uint64
	// recordIndex is a control index at or after the record of committedID.
	recordIndex uint64
	// read is the last finished logEndRead, or nil.
	read                   *logEndRead
	isReading, isProposing bool
}

// logEndRead holds a ReadIndex of each group from after the loss dataLossID. That of the control group is the last.
type logEndRead struct {
	dataLossID uint64
	indexes    []uint64
}

func (r *reconciliation) isInputHeld() bool { return r.log.GetDataLossID() != r.committedID }

func (r *reconciliation) isFinished() bool { return r.log.GetDataLossID() == r.publishedID }

// reset must be called when the pipeline has changed, before it starts.
func (r *reconciliation) reset() {
	r.publishedID = 0
	if id := r.log.GetDataLossID(); r.pipeline != nil && r.pipeline.GetState().HasDataLoss(id) {
		r.committedID, r.publishedID, r.recordIndex = id, id, r.pipeline.GetAppliedIndex()
	}
}

// isReadPublished reports whether the pipeline has published the control log through r.read.
func (r *reconciliation) isReadPublished() bool {
	return r.pipeline != nil && r.read != nil && r.read.dataLossID == r.log.GetDataLossID() &&
		r.tracker.IsApplied(replica.ControlGroup, r.read.indexes[replica.ControlGroup])
}

func (r *reconciliation) runTick() {
	id := r.log.GetDataLossID()
	switch {
	case r.isFinished() || r.pipeline == nil:
		return
	case r.pipeline.GetState().HasDataLoss(id):
		if r.committedID != id {
			r.committedID, r.recordIndex = id, r.pipeline.GetAppliedIndex()
		}
		if r.tracker.IsApplied(replica.ControlGroup, r.recordIndex) {
			r.publishedID = id
		}
	case r.read == nil || r.read.dataLossID != id:
		r.startRead()
	case r.isReadPublished() && r.padLogs() && r.clock.isKnown() && r.pipeline.RewindLostSteps(r.read.indexes) && r.supersedeLostConfiguration():
		r.proposeRecord(id)
	}
	r.pipeline.ObserveCommit(1)
}

func (r *reconciliation) startRead() {
	if !r.isReading {
		r.isReading = true
		r.readGroup(&logEndRead{dataLossID: r.log.GetDataLossID(), indexes: make([]uint64, r.countGroups())}, r.countGroups()-1)
	}
}

// readGroup continues with each lower group.
func (r *reconciliation) readGroup(read *logEndRead, group int) {
	r.log.ReadIndex(group, func(index uint64, err error) {
		read.indexes[group] = index
		switch {
		case err != nil:
			r.isReading = false
		case group == replica.ControlGroup:
			r.isReading, r.read = false, read
		default:
			r.readGroup(read, group-1)
		}
	})
}

// padLogs reports whether each action log reaches the state of the pipeline. That of a peer's checkpoint can be ahead,
// and would skip the new entries up to its index.
func (r *reconciliation) padLogs() (isPadded bool) {
	requiredIndexes := r.listPipelineIndexes()
	for _, info := range r.pipeline.ListClusters() {
		requiredIndexes[info.Group] = max(requiredIndexes[info.Group], info.CoveredIndex)
	}
	isPadded = true
	for group := 1; group < len(requiredIndexes); group++ {
		if r.read.indexes[group] < requiredIndexes[group] {
			isPadded = false
			r.log.PadLog(group, requiredIndexes[group])
			r.startRead()
		}
	}
	return isPadded
}

func (r *reconciliation) proposeRecord(id uint64) {
	if r.isProposing {
		return
	}
	r.isProposing = true
	entry := &control.Entry{Time: r.clock.getTime(), DataLossID: id}
	// In a later entry, the command could follow a resent alert, which would join an incident that receivers saw resolved.
	if tracker, isTracker := r.options.StateMachines[incident.MachineName].(*incident.Tracker); isTracker {
		loss := incident.DataLoss{ID: id, ResumedAt: entry.Time.UTC(), IsRecovery: id != r.log.GetStatus().CellID}
		entry.Command = &control.Command{Machine: incident.MachineName, Payload: tracker.NewDataLossCommand(loss)}
	}
	r.log.Propose(replica.ControlGroup, control.EncodeEntry(entry), func(uint64, error) { r.isProposing = false })
}

func (r *reconciliation) listWarnings() []string {
	if r.pipeline == nil {
		return nil
	}
	losses := r.pipeline.GetState().DataLosses
	if len(losses) == 0 || r.clock.getTime().Sub(losses[len(losses)-1].Time) > dataLossWarningDuration {
		return nil
	}
	return []string{fmt.Sprintf("actions that were acknowledged before %s may be lost: the cell was restored, or has continued "+
		"without the entries of a lost disk", losses[len(losses)-1].Time.Format(time.RFC3339))}
}

// reconciledLog hides from a pipeline the input that it may not read yet.
type reconciledLog struct {
	pipeline.Log
	reconciliation *reconciliation
}

func (l reconciledLog) GetCommitIndex(group int) uint64 {
	switch r := l.reconciliation; {
	case group == replica.ControlGroup || r.isFinished():
		return l.Log.GetCommitIndex(group)
	case r.isReadPublished() && !r.pipeline.GetState().HasDataLoss(r.read.dataLossID):
		return min(l.Log.GetCommitIndex(group), r.read.indexes[group])
	default:
		return 0
	}
}
