package notify

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform"
)

const (
	outageFileName = "outages.json"
	// maxReportedOutages bounds the outages whose end dead or removed endpoints have not accepted.
	maxReportedOutages = 1024
)

// reportedOutage is an outage whose end one endpoint has yet to accept. Without quorum it cannot be
// committed, so the node keeps it in a file of its own.
type reportedOutage struct {
	// Destination is the digest of the endpoint's URL and mode.
	Destination string    `json:"destination"`
	Start       time.Time `json:"start"`
	// Labels are those that an Alertmanager had at the time.
	Labels map[string]string `json:"labels,omitempty"`
	// IsStartPending is set until the endpoint has accepted the start, which names Waits.
	IsStartPending bool       `json:"is_start_pending,omitempty"`
	Waits          []api.Wait `json:"waits,omitempty"`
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

// findOutageIndex returns the index of the stored record of the same outage and endpoint, or -1.
func (n *Notifier) findOutageIndex(record *reportedOutage) int {
	return slices.IndexFunc(n.reportedOutages, func(known reportedOutage) bool {
		return known.Destination == record.Destination && known.Start.Equal(record.Start) && maps.Equal(known.Labels, record.Labels)
	})
}

// storeOutage adds or replaces record.
func (n *Notifier) storeOutage(record reportedOutage) {
	if index := n.findOutageIndex(&record); index >= 0 {
		n.reportedOutages[index] = record
	} else {
		n.reportedOutages = append(n.reportedOutages[max(0, len(n.reportedOutages)+1-maxReportedOutages):], record)
	}
	n.writeOutages()
}

func (n *Notifier) removeOutage(record *reportedOutage) {
	if index := n.findOutageIndex(record); index >= 0 {
		n.reportedOutages = slices.Delete(n.reportedOutages, index, index+1)
		n.writeOutages()
	}
}

// writeOutages does not block, and no request waits for it, because a hung disk may be the outage's cause.
func (n *Notifier) writeOutages() {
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
