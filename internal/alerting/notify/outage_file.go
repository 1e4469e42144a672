package notify

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/platform"
)

const (
	outageFileName = "outages.json"
	// realCellFileName exists while Notifier.wasRealCell is set. A node that restarts without quorum may have only a
	// checkpoint from before the directory's confirmation.
	realCellFileName = "PAGING"
	// maxReportedOutages bounds the outages whose end dead or removed endpoints have not accepted.
	maxReportedOutages = 1024
)

// reportedOutage is an outage of which one endpoint may know the start but not the end. Without quorum it cannot be
// committed, so the node keeps it in a file of its own.
type reportedOutage struct {
	// Destination is the digest of the endpoint's URL and mode.
	Destination string    `json:"destination"`
	Start       time.Time `json:"start"`
	// Labels are those that an Alertmanager had at the time.
	Labels map[string]string `json:"labels,omitempty"`
}

// loadOutages reads what an earlier process has reported. A damaged file must not keep the node from paging.
func (n *Notifier) loadOutages() {
	data, err := platform.ReadFile(n.Disk, n.Disk.PathJoin(n.DataDirectory, outageFileName))
	if err == nil {
		err = json.Unmarshal(data, &n.reportedOutages)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.Logger.Warn("cannot read the reported outages, so their webhooks get no node.quorum_restored", "file", outageFileName, "error", err)
	}
}

// recordRealCell updates wasRealCell and its file.
func (n *Notifier) recordRealCell() {
	if n.MayBeTrialRestore == nil || !n.hasQuorum() || n.wasRealCell != n.isSuppressed() {
		return
	}
	n.wasRealCell = !n.wasRealCell
	if n.Disk == nil {
		return
	}
	isRealCell, path := n.wasRealCell, n.Disk.PathJoin(n.DataDirectory, realCellFileName)
	n.outageWriter.Submit(func() {
		var err error
		if isRealCell {
			err = platform.WriteFile(n.Disk, path, nil)
		} else {
			err = n.Disk.Remove(path)
		}
		if err != nil {
			n.Logger.Warn("cannot record whether this cell is a trial restore", "file", realCellFileName, "error", err)
		}
	}, func() {})
}

// setReported adds or removes an outage. No request waits for the write, because a hung disk may be the outage's cause.
func (n *Notifier) setReported(changed reportedOutage, isReported bool) {
	index := slices.IndexFunc(n.reportedOutages, func(known reportedOutage) bool {
		return known.Destination == changed.Destination && known.Start.Equal(changed.Start) && maps.Equal(known.Labels, changed.Labels)
	})
	switch {
	case isReported == (index >= 0):
		return
	case isReported:
		n.reportedOutages = append(n.reportedOutages[max(0, len(n.reportedOutages)+1-maxReportedOutages):], changed)
	default:
		n.reportedOutages = slices.Delete(n.reportedOutages, index, index+1)
	}
	if n.Disk == nil {
		return
	}
	data := encodeJSON(n.reportedOutages)
	n.outageWriter.Submit(func() {
		if err := platform.WriteFile(n.Disk, n.Disk.PathJoin(n.DataDirectory, outageFileName), data); err != nil {
			n.Logger.Warn("cannot write the reported outages, so a restart forgets them", "file", outageFileName, "error", err)
		}
	}, func() {})
}
