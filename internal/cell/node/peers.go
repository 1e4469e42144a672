package node

import (
	"encoding/json"
	"iter"
	"maps"
	"math"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/cell/control"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

// maxReportAge is how long a peer counts as reachable after its last report.
const maxReportAge = time.Second

const gapReportInterval = time.Second

// report is what each node tells its peers at every tick, as JSON on platform.LaneNode.
type report struct {
	Phase           api.Phase         `json:"phase"`
	UnixMilli       int64             `json:"unix_milli"`
	FeatureVersion  uint64            `json:"feature_version"`
	AppliedIndex    uint64            `json:"applied_index"`
	Checkpoint      checkpointSummary `json:"checkpoint,omitzero"`
	IsLeader        bool              `json:"leader,omitempty"`
	IsCheckpointing bool              `json:"checkpointing,omitempty"`
	DiskLevel       ingest.DiskLevel  `json:"disk_level,omitempty"`
	IsDiskSlow      bool              `json:"disk_slow,omitempty"`
	// Abstains says that the sender leaves the leadership to its peers, because its host has withheld CPU time.
	Abstains bool `json:"abstains,omitempty"`
	// LacksQuorum says that the sender has no recent proof of the control log's quorum.
	LacksQuorum bool `json:"lacks_quorum,omitempty"`
	// IsDiskNearReserve is as in ingest.Limits.
	IsDiskNearReserve bool `json:"disk_near_reserve,omitempty"`
	// Utilization and MissingSecret are as in api.Member.
	Utilization   float64 `json:"utilization,omitempty"`
	MissingSecret string  `json:"missing_secret,omitempty"`
	// NeedsLogs asks the peers to truncate no log, because the sender is catching up from a copied checkpoint.
	NeedsLogs bool `json:"needs_logs,omitempty"`
	// Votes has the sender's vote on each cluster for which any node has a mismatch.
	Votes map[string]control.Vote `json:"votes,omitempty"`
	Steps stepReport              `json:"steps,omitzero"`
	// GapTimer is set in about one report of each gapReportInterval.
	GapTimer control.GapTimer `json:"gap_timer,omitempty"`
	// Bodies is the result of ingest.BodyTable.Announce.
	Bodies []byte `json:"bodies,omitempty"`
}

// checkpointSummary describes a node's newest checkpoint.
type checkpointSummary struct {
	ControlIndex uint64 `json:"control_index"`
	ActionCount  int64  `json:"action_count"`
	// Bytes leaves out the tables, which a peer does not copy before it is ready.
	Bytes int64 `json:"bytes"`
	// StepCount is the sum of the steps of its clusters' files.
	StepCount uint64 `json:"step_count"`
}

type receivedReport struct {
	report     *report
	receivedAt time.Duration
	// cutOffSince is the time since which only the sender has lacked a quorum. It is receivedAt if that is not so.
	cutOffSince time.Duration
}

// buildReport leaves Phase, Votes and Steps to the caller.
func (n *Node) buildReport() *report {
	built := &report{
		UnixMilli: n.Clock.Now().UnixMilli(), FeatureVersion: n.options.FeatureVersion, MissingSecret: n.secrets.missingSecret,
		DiskLevel: n.disk.getLocalLevel(), IsDiskNearReserve: n.disk.isNearReserve(), IsCheckpointing: n.checkpointer.isWriting(),
		LacksQuorum: !n.HasControlQuorum(),
	}
	// Without quorum no body commits, so a peer's copy must not wait for one.
	if announcement := n.peers.bodies.Announce(); n.tracker.HasQuorum(n.Clock.Elapsed()) {
		built.Bodies = announcement
	}
	built.Utilization = n.getUtilization()
	if n.pipeline != nil {
		built.AppliedIndex = n.pipeline.GetAppliedIndex()
		if n.Clock.Elapsed()%gapReportInterval < tickInterval {
			built.GapTimer = n.pipeline.GetGapTimer()
		}
	}
	if newest := n.checkpoints.Newest(); newest != nil {
		_, copiedBytes := newest.CountBytes()
		built.Checkpoint = checkpointSummary{newest.Positions.Groups[replica.ControlGroup].Index, newest.Volume.ActionCount, copiedBytes, newest.CountSteps()}
	}
	return built
}

// getUtilization rounds to a percent, which keeps a report short.
func (n *Node) getUtilization() float64 {
	if n.options.GetUtilization == nil {
		return 0
	}
	return math.Round(100*n.options.GetUtilization()) / 100
}

// peers exchanges reports with the other members.
type peers struct {
	*environment
	members []replica.Member
	reports map[string]receivedReport
	bodies  *ingest.BodyTable
	// lacksQuorum is that of the last report that this node has sent.
	lacksQuorum bool
}

func (p *peers) broadcast(sent *report) {
	p.lacksQuorum = sent.LacksQuorum
	message, _ := json.Marshal(sent) // A report has no value that JSON cannot encode.
	for _, member := range p.members {
		if member.Name != p.options.Name {
			p.Network.Send(member.Name, platform.LaneNode, message)
		}
	}
}

func (p *peers) handleReport(peer string, message []byte) {
	received := receivedReport{report: &report{}, receivedAt: p.Clock.Elapsed()}
	if json.Unmarshal(message, received.report) == nil {
		received.cutOffSince = received.receivedAt
		if previous, found := p.reports[peer]; found && received.report.LacksQuorum && !p.lacksQuorum {
			received.cutOffSince = previous.cutOffSince
		}
		p.reports[peer] = received
		p.bodies.ReadAnnouncement(peer, received.report.Bodies, time.UnixMilli(received.report.UnixMilli))
	}
}

func (p *peers) runTick(members []replica.Member) {
	now := p.Clock.Elapsed()
	p.members = members
	maps.DeleteFunc(p.reports, func(_ string, received receivedReport) bool { return now-received.receivedAt > maxReportAge })
}

// getReport returns the last report of the peer name, or the zero value if it is unreachable.
func (p *peers) getReport(name string) report {
	if received, found := p.reports[name]; found {
		return *received.report
	}
	return report{}
}

// isCutOff is api.Member.CutOff. The delay lets a peer learn of a new leader after an election.
func (p *peers) isCutOff(name string) bool {
	received := p.reports[name]
	return received.receivedAt-received.cutOffSince >= maxReportAge
}

// listPeers yields the report of each reachable member, in a fixed order.
func (p *peers) listPeers() iter.Seq2[string, *report] {
	return func(yield func(string, *report) bool) {
		for _, member := range p.members {
			if received, found := p.reports[member.Name]; found && !yield(member.Name, received.report) {
				return
			}
		}
	}
}

func (p *peers) countPeers(matches func(*report) bool) (count int) {
	for _, peer := range p.listPeers() {
		if matches(peer) {
			count++
		}
	}
	return count
}

// countQuorumMembers leaves out the learners that do not report, so that a majority of the voters is one of these too.
func (p *peers) countQuorumMembers() (count int) {
	for _, member := range p.members {
		if _, hasReported := p.reports[member.Name]; !member.IsLearner || hasReported || member.Name == p.options.Name {
			count++
		}
	}
	return count
}

// isMajorityServing reports whether the local node and the serving peers are a majority of the voters.
func (p *peers) isMajorityServing() bool {
	voterCount, servingCount := 0, 0
	for _, member := range p.members {
		if member.IsLearner {
			continue
		}
		voterCount++
		if member.Name == p.options.Name || p.getReport(member.Name).Phase.IsCaughtUp() {
			servingCount++
		}
	}
	return servingCount > voterCount/2
}

func (p *peers) listVotes() (votes []map[string]control.Vote) {
	for _, peer := range p.listPeers() {
		votes = append(votes, peer.Votes)
	}
	return votes
}
