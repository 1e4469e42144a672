package api

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
)

// Alert is the record of one violating action: one line of GET /v1/alerts.
type Alert struct {
	// Seq counts a cell's alerts from 1 without gaps.
	Seq      uint64   `json:"seq"`
	ID       string   `json:"id"`
	Cluster  string   `json:"cluster"`
	Version  int64    `json:"version"`
	Rules    []Rule   `json:"rules"`
	Severity Severity `json:"severity"`
	Summary  string   `json:"summary"`
	// Generation changes whenever Seq can have been used before: in a new cell, and after a restore or a data loss.
	Generation uint32 `json:"generation,omitempty"`
	// Time is the commit time that the action stated.
	Time time.Time `json:"time,omitzero"`
	// RaisedAt is the time of the control entry that committed the alert.
	RaisedAt      time.Time `json:"raised_at,omitzero"`
	Actor         string    `json:"actor,omitempty"`
	ActorInferred bool      `json:"actor_inferred,omitempty"`
	Tenant        string    `json:"tenant,omitempty"`
	// DeletedBy is the user who requested the deletion, from an audit stream. It is learnt later, so no feed has it.
	DeletedBy string `json:"deleted_by,omitempty"`
	// Kind is the action's body key, such as "allocate".
	Kind string `json:"kind"`
	// FirstSnapshot marks the snapshot that attached the cluster, whose conditions predate checking.
	FirstSnapshot bool `json:"first_snapshot,omitempty"`
	// FirstRaisedIn names the cell whose feed had an alert of this action before a restored cell evaluated it again.
	// The fleet's feed has only that first alert.
	FirstRaisedIn string `json:"first_raised_in,omitempty"`
	// Evidence has at least one item for each rule.
	Evidence []Evidence `json:"evidence"`
	// OmittedEvidenceCount is the number of further subjects that Evidence leaves out.
	OmittedEvidenceCount int `json:"omitted_evidence_count,omitempty"`
	// OmittedEvidence has one item for each rule with such subjects.
	OmittedEvidence []OmittedEvidence `json:"omitted_evidence,omitempty"`
	// Tenants lists, sorted, the tenants that any subject affects, omitted ones too.
	Tenants []string `json:"tenants,omitempty"`
	// HasCompleteLists is set if a list has at least MaxAlertTenants tenants or MaxListedNodes nodes, and none is truncated.
	// Without it, a list of that length may omit the later names.
	HasCompleteLists bool `json:"complete_lists,omitempty"`
}

// MaxAlertTenants is the length of a truncated list of tenants.
const MaxAlertTenants = 1000

// MayOmitTenants reports whether a.Tenants may be truncated.
func (a *Alert) MayOmitTenants() bool {
	return !a.HasCompleteLists && len(a.Tenants) >= MaxAlertTenants
}

// MayOmitTenant reports whether tenants, a sorted list of an alert without HasCompleteLists, is full and ends before tenant.
func MayOmitTenant(tenants []string, tenant string) bool {
	return len(tenants) >= MaxAlertTenants && tenant > tenants[MaxAlertTenants-1]
}

// ConditionKey identifies a lasting condition of one cluster, through all its epochs.
type ConditionKey string

// OmittedEvidence stands for the subjects of one rule that an alert has no evidence for.
type OmittedEvidence struct {
	Rule  Rule `json:"rule"`
	Count int  `json:"count"`
	// Condition clears when all their conditions have. It is empty if they left none.
	Condition ConditionKey `json:"condition,omitempty"`
	// Nodes has those of the nodes of the rule's subjects that its evidence does not name.
	Nodes NodeList `json:"nodes,omitempty"`
	// Tenants lists, sorted, the tenants that those subjects affect, and AffectsNoTenant is set
	// if there is none. An alert from before feature version 4 has neither.
	Tenants         []string `json:"tenants,omitempty"`
	AffectsNoTenant bool     `json:"affects_no_tenant,omitempty"`
}

// StatesTenants reports whether o says which tenants its subjects affect.
func (o *OmittedEvidence) StatesTenants() bool { return len(o.Tenants) > 0 || o.AffectsNoTenant }

// ListOmittedTenants returns the tenants that the subjects of omitted, which is an item of a, can affect.
func (a *Alert) ListOmittedTenants(omitted *OmittedEvidence) []string {
	if omitted.StatesTenants() {
		return omitted.Tenants
	}
	return a.Tenants
}

// Subject identifies what is in a rule's condition. Only the fields that identify it are set.
type Subject struct {
	Node      string `json:"node,omitempty"`
	Pool      string `json:"pool,omitempty"`
	Device    string `json:"device,omitempty"`
	Counter   string `json:"counter,omitempty"`
	Tenant    string `json:"tenant,omitempty"`
	Namespace string `json:"namespace,omitempty"`
	Policy    string `json:"policy,omitempty"`
	Pod       string `json:"pod,omitempty"`
	Claim     string `json:"claim,omitempty"`
	// Family is set for a named counter. Counter is then its name, and Resource is one of its resources.
	Family      string `json:"family,omitempty"`
	Resource    string `json:"resource,omitempty"`
	Workload    string `json:"workload,omitempty"`
	RoleBinding string `json:"role_binding,omitempty"`
}

// GetNode returns the node that s names, which for a host port, a virtual function, a device ID or a GPU is a segment of its counter.
func (s *Subject) GetNode() string {
	first, rest, found := strings.Cut(s.Counter, "/")
	family := action.Family(s.Family)
	if found && (family == action.FamilyHostPort || family == action.FamilyVirtualFunction || family == action.FamilyDeviceID) {
		return first
	}
	if found && (family == action.FamilyDevice || family == action.FamilyFraction) && slices.Contains(gpuCounterPrefixes, first) {
		node, _, _ := strings.Cut(rest, "/")
		return node
	}
	return s.Node
}

// gpuCounterPrefixes begin the names that the agent gives to GPUs: PREFIX/NODE or PREFIX/NODE/CARD.
var gpuCounterPrefixes = []string{"hami", "kai", "koordinator", "koordinator-pods", "nvidia", "volcano"}

// Evidence shows why one subject breaks one rule.
type Evidence struct {
	Rule    Rule    `json:"rule"`
	Subject Subject `json:"subject"`
	// Condition is the lasting condition that the subject is in. It is empty for an event that leaves none.
	Condition ConditionKey `json:"condition,omitempty"`
	// Summary states the condition: "node7/gpu memory over-committed: 120Gi of 80Gi".
	Summary string `json:"summary"`
	// Change states what the action did, to follow the actor's name: "gave mig-3 (60Gi) to acme-prod/train-4, tenant acme".
	Change string `json:"change,omitempty"`
	// Node is the node involved, if one is known.
	Node string `json:"node,omitempty"`
	// Nodes is set if several are involved, as for the pods of one workload.
	Nodes NodeList `json:"nodes,omitempty"`
	// Tenants lists the tenants involved, sorted. In an alert of one breach, Alert.Tenants can have further ones.
	Tenants []string      `json:"tenants,omitempty"`
	Counter *CounterUsage `json:"counter,omitempty"`
	// Holders lists the largest of the HolderCount holders, largest first.
	Holders     []Holder    `json:"holders,omitempty"`
	HolderCount int         `json:"holder_count,omitempty"`
	Republishes []Republish `json:"republishes,omitempty"`
	// Uncertainty is set if the input also fits a history in which the subject breaks no rule.
	Uncertainty *Uncertainty `json:"uncertainty,omitempty"`
}

// Uncertainty states two histories that the input does not distinguish.
type Uncertainty struct {
	// Reason is a stable identifier, such as "replaced-hardware".
	Reason string `json:"reason"`
	// IfSafe and IfViolated are clauses that state what has happened in either case.
	IfSafe     string `json:"if_safe"`
	IfViolated string `json:"if_violated"`
}

// CounterUsage is the state of a counter.
type CounterUsage struct {
	// Used is a decimal integer, which can exceed 2^64.
	Used     json.Number `json:"used"`
	Limit    int64       `json:"limit"`
	Baseline int64       `json:"baseline,omitempty"`
	Unit     string      `json:"unit,omitempty"`
}

// Holder is a pod, a claim or a holder of named counters, with its frozen charge.
type Holder struct {
	Holder    string `json:"holder,omitempty"`
	Pod       string `json:"pod,omitempty"`
	Claim     string `json:"claim,omitempty"`
	Namespace string `json:"namespace,omitempty"`
	Name      string `json:"name,omitempty"`
	Tenant    string `json:"tenant,omitempty"`
	Device    string `json:"device,omitempty"`
	Charge    int64  `json:"charge"`
	// Version is the action at which the charge was frozen. It is 0 for a pod that only lists a claim.
	Version int64 `json:"version"`
}

// Republish is a put_pool that made the inventory disagree with the ledger.
type Republish struct {
	Version int64           `json:"version"`
	Actor   string          `json:"actor,omitempty"`
	Effect  RepublishEffect `json:"effect"`
	Device  string          `json:"device,omitempty"`
	// Before is the frozen charge or the earlier limit, and After the published value.
	Before int64 `json:"before"`
	After  int64 `json:"after"`
}

// RepublishEffect is what a republish did to a held device or a charged counter.
type RepublishEffect string

// The republish effects.
const (
	EffectDropped        RepublishEffect = "dropped"
	EffectRepriced       RepublishEffect = "repriced"
	EffectLimitRaised    RepublishEffect = "limit-raised"
	EffectSharingChanged RepublishEffect = "sharing-changed"
)

// FindingInventoryDrift is the Rule of a Finding on which the published inventory and the ledger disagree.
// No verdict or alert has it.
const FindingInventoryDrift Rule = "inventory-drift"

// Finding is a condition that holds at Version: one line of GET /v1/findings.
type Finding struct {
	Cluster  string   `json:"cluster"`
	Version  int64    `json:"version"`
	Severity Severity `json:"severity"`
	// Excepted reports that an exception which is in force covers the condition.
	Excepted bool `json:"excepted,omitempty"`
	Evidence
}
