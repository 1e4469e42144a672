// Package history defines the record of what clients sent to a cell and got back, and checks such a record
// against the promises of docs/concepts/guarantees.md. It uses the public API types only, and does no I/O.
//
// Every time in a History is an offset from History.Start on the monotonic clock of the recording process.
package history

import (
	"slices"
	"sort"
	"time"

	"github.com/to-harbor/plimsoll/api"
)

// History is the record of one run.
type History struct {
	Start time.Time
	// IsFleet is set if Nodes are of several cells, so that each lists only some of Clusters.
	IsFleet  bool
	Clusters map[string]*Cluster
	Nodes    map[string]*Node
	// FailoverAlerts is the live feed of a Go client that knows every node and switches between them.
	FailoverAlerts []Alert
	// PushCounts counts the requests to a webhook in the mode "alerts" by webhook-id. It is nil without a webhook.
	PushCounts map[string]int
	// PageTimes has the first receipt of each request for which IsPageKey holds. PushCounts omits those.
	PageTimes map[string]time.Duration
	// Pages lists the requests about incidents, in the order of their arrival.
	Pages []Page
	// FinalIncidents is nil without a webhook.
	FinalIncidents *IncidentList
	// Breaches and ConfigWrites are nil unless an operator was simulated.
	Breaches     []Breach
	ConfigWrites []ConfigWrite
	// ProgressErrors lists what the cell failed to complete after the last fault had ended.
	ProgressErrors []string
}

// Interval is the time from Start to End, both included.
type Interval struct{ Start, End time.Duration }

// Contains reports whether offset is in the interval.
func (i Interval) Contains(offset time.Duration) bool { return i.Start <= offset && offset <= i.End }

// Cluster is what the source of one cluster did.
type Cluster struct {
	// Expected is the ground truth of every action that the source sent.
	Expected VerdictLog
	// DueTimes maps the version of each violation to the time at which the open-loop schedule committed it.
	DueTimes map[int64]time.Duration
	// Sent follows the highest version that the chain could have reached with the requests so far.
	Sent Watermark
	// Acknowledged follows the highest version of any acknowledged action or heartbeat.
	Acknowledged Watermark
	// SlowRequests lists the requests that waited long for their acknowledgement, to explain late alerts.
	SlowRequests []Interval
	// LostWindows lists the versions that the source gave up.
	LostWindows []api.VersionRange
}

// Node is what one node answered.
type Node struct {
	Name      string
	Statuses  []Status
	Probes    []Probe
	FeedReads []FeedRead
	// IncidentReads, FindingReads and ConfigReads are nil unless an operator was simulated.
	IncidentReads, FindingReads []ListRead
	ConfigReads                 []ConfigRead
	// FollowedAlerts is the live feed, resumed after the last received seq whenever the connection broke.
	FollowedAlerts []Alert
	// Final is nil for a node that had left the cell by the end of the run, or could not be read.
	Final *FinalState
}

// FinalState is everything that a node served at the end of the run.
type FinalState struct {
	Alerts   []Alert
	Verdicts map[string]VerdictLog
}

// Status is one reply of GET /v1/status. Interval runs from the request to the reply.
type Status struct {
	Interval
	Quorum   bool
	Clusters []ClusterStatus
}

// NewStatus returns the checked part of reply.
func NewStatus(interval Interval, reply api.Status) Status {
	status := Status{Interval: interval, Quorum: reply.Quorum, Clusters: make([]ClusterStatus, len(reply.Clusters))}
	for index, cluster := range reply.Clusters {
		status.Clusters[index] = ClusterStatus{
			Cluster: cluster.Cluster, CheckedVersion: cluster.CheckedVersion, LostWindows: cluster.LostWindows,
			IsCurrent:      cluster.State != api.StateUnchecked,
			IsExplained:    cluster.Reason != "" && cluster.UncheckedUpToVersion != nil,
			HasSourceFault: len(cluster.SourceFaults) > 0,
		}
	}
	return status
}

// ClusterStatus is the checked part of an api.ClusterStatus.
type ClusterStatus struct {
	Cluster        string
	CheckedVersion int64
	LostWindows    []api.VersionRange
	IsCurrent      bool
	// IsExplained reports that both reason and unchecked_up_to_version were present.
	IsExplained    bool
	HasSourceFault bool
}

// Probe is a reply of GET /v1/window and the next reply of GET /v1/verdicts, for one range on one node.
type Probe struct {
	Interval
	Cluster  string
	Range    api.VersionRange
	Window   api.WindowResult
	Verdicts VerdictLog
}

// Alert is one line of GET /v1/alerts.
type Alert struct {
	Seq     uint64
	Cluster string
	Version int64
	Rules   []api.Rule
	// Digest is a hash of the whole alert, evidence included.
	Digest     uint64
	ReceivedAt time.Duration
}

// VerdictLog holds the verdicts of one cluster in the order in which they were appended.
type VerdictLog struct {
	Versions []int64
	// NotSafe has the verdict of each of Versions that is not safe.
	NotSafe map[int64]Verdict
}

// Verdict is an api.Verdict without its ID.
type Verdict struct {
	Outcome api.Outcome
	Rules   []api.Rule
}

// Append adds the verdict of version.
func (l *VerdictLog) Append(version int64, verdict Verdict) {
	l.Versions = append(l.Versions, version)
	if verdict.Outcome != api.OutcomeSafe {
		if l.NotSafe == nil {
			l.NotSafe = map[int64]Verdict{}
		}
		l.NotSafe[version] = verdict
	}
}

func (l *VerdictLog) getVerdict(version int64) Verdict {
	if verdict, isNotSafe := l.NotSafe[version]; isNotSafe {
		return verdict
	}
	return Verdict{Outcome: api.OutcomeSafe}
}

// selectRange returns the part of a sorted log that lies in versions.
func (l *VerdictLog) selectRange(versions api.VersionRange) VerdictLog {
	start, _ := slices.BinarySearch(l.Versions, versions.From)
	end, _ := slices.BinarySearch(l.Versions, versions.To+1)
	return VerdictLog{Versions: l.Versions[start:end], NotSafe: l.NotSafe}
}

// Watermark is a version that rises over time.
type Watermark []WatermarkStep

// WatermarkStep says that a Watermark reached Version at Time.
type WatermarkStep struct {
	Time    time.Duration
	Version int64
}

// Raise records that the watermark is at least version from now on. now must not decrease between calls.
func (w *Watermark) Raise(now time.Duration, version int64) {
	if len(*w) == 0 || version > (*w)[len(*w)-1].Version {
		*w = append(*w, WatermarkStep{now, version})
	}
}

func (w Watermark) getVersionAt(offset time.Duration) int64 {
	stepCount := sort.Search(len(w), func(index int) bool { return w[index].Time > offset })
	if stepCount == 0 {
		return 0
	}
	return w[stepCount-1].Version
}
