package console

import (
	"cmp"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

// PageLength is the number of rows of a list.
const PageLength = 50

// maxNamedClusters bounds the clusters that a sentence of the banner names.
const maxNamedClusters = 5

// noRowsText says that a list is known to be empty.
const noRowsText = "None"

// level says how much attention something needs. Its text is a class of the style sheet.
type level int

const (
	levelHealthy level = iota
	// levelNote is for what is unchecked for good, and so needs no action but must not read as all-clear.
	levelNote
	levelWarning
	levelCritical
)

func (l level) String() string { return [...]string{"healthy", "note", "warning", "critical"}[l] }

// View is what every view has.
type View struct {
	Status api.Status
	// IsConfirmed reports that the node had everything that the cell had published when the request arrived.
	IsConfirmed bool
	// Filter selects what the view lists, and its Cluster what the banner covers.
	Filter api.IncidentFilter
	// OpenIncidents holds those of Filter.Cluster, or of the cell if it is empty.
	OpenIncidents []api.Incident
	// NameWarning is set if a name that the view selects by is unknown.
	NameWarning string
	// HasScope reports that the token is limited to some tenants or clusters, so the view has nothing about the cell.
	HasScope bool
	// HasTenants reports that it is limited to some tenants, so a list of holders lacks those of the others.
	HasTenants bool
	// IsReadOnly reports that the token may not acknowledge, close or silence.
	IsReadOnly bool
	// Owner is set if another cell has Filter.Cluster, and HasArrived if that cluster has moved to this one.
	Owner      *api.Cell
	HasArrived bool
}

// DescribeOwner says where the console of the cell owner is.
func DescribeOwner(owner *api.Cell) string {
	return "open that cell's console at " + display.JoinFirst(owner.Servers, maxNamedClusters)
}

// Banner is the verdict at the top of a view. Nothing else on the page is green unless it is.
type Banner struct {
	Level level
	Text  string
}

// ListClusters returns the epochs that the view covers and that are not retired.
func (v *View) ListClusters() (clusters []api.ClusterStatus) {
	name, _ := action.SplitEpoch(v.Filter.Cluster)
	for _, cluster := range v.Status.Clusters {
		if !cluster.Retired && action.SelectsCluster(name, cluster.Cluster) {
			clusters = append(clusters, cluster)
		}
	}
	return clusters
}

// IsClusterUnknown reports that the view is of a cluster which the cell does not have.
func (v *View) IsClusterUnknown() bool {
	name, _ := action.SplitEpoch(v.Filter.Cluster)
	_, isKnown := v.Status.IndexNewestEpochs()[name]
	return name != "" && !isKnown
}

func (v *View) isClusterRetired() bool {
	return v.Filter.Cluster != "" && !v.IsClusterUnknown() && len(v.ListClusters()) == 0
}

// DescribeEmptyList returns what stands in place of a list without rows.
func (v *View) DescribeEmptyList() string {
	if !v.IsConfirmed || v.IsClusterUnknown() {
		return "Unknown"
	}
	if v.isClusterRetired() {
		return "Nothing to show: the cluster is retired, and is not checked"
	}
	if v.NameWarning != "" && v.Status.RemoteClusterCount > 0 {
		return "Nothing in this cell has that name"
	}
	if v.NameWarning != "" {
		return "Nothing has that name"
	}
	if unchecked := describeUnchecked(v.ListClusters()); unchecked != "" {
		return "Unknown. There were none up to the checked version, but " + unchecked
	}
	return noRowsText
}

// describeUnchecked returns a clause on the first unchecked clusters, or "" if there is none.
func describeUnchecked(clusters []api.ClusterStatus) string {
	var clauses []string
	for _, cluster := range clusters {
		switch version := cluster.UncheckedUpToVersion; {
		case !cluster.IsUnchecked():
		case version != nil && *version > cluster.CheckedVersion:
			clauses = append(clauses, fmt.Sprintf("%s is unchecked up to version %d", cluster.Cluster, *version))
		default:
			clauses = append(clauses, fmt.Sprintf("%s is unchecked after version %d", cluster.Cluster, cluster.CheckedVersion))
		}
	}
	return display.JoinFirst(clauses, maxNamedClusters)
}

// GetBanner sums up the clusters that the view covers, and the nodes of the cell.
func (v *View) GetBanner() Banner {
	banner := v.rateClusters()
	warn := func(sentence string) { banner = Banner{max(banner.Level, levelWarning), banner.Text + " " + sentence} }
	var criticalNames, unreachableNames []string
	for _, cluster := range v.ListClusters() {
		if rateCluster(&cluster) == levelCritical {
			criticalNames = append(criticalNames, cluster.Cluster)
		}
	}
	if len(criticalNames) > 0 {
		warn("Critical: " + display.JoinFirst(criticalNames, maxNamedClusters) + ".")
	}
	if unchecked := describeUnchecked(v.ListClusters()); unchecked != "" {
		warn("Cluster " + unchecked + ".")
	}
	for _, member := range v.Status.Members {
		if !member.Reachable {
			unreachableNames = append(unreachableNames, member.Name)
		}
	}
	if len(unreachableNames) > 0 {
		warn(fmt.Sprintf("Of the cell's %d nodes, %s cannot be reached.", len(v.Status.Members), english.OxfordWordSeries(unreachableNames, "and")))
	}
	if v.NameWarning != "" {
		warn(v.NameWarning)
	}
	if count := v.Status.RemoteClusterCount; count > 0 {
		banner.Level = max(banner.Level, levelNote)
		banner.Text += fmt.Sprintf(" This page covers only cell %s, and not the %s of other cells.", v.Status.Cell, english.Plural(count, "cluster", ""))
	}
	return banner
}

func (v *View) rateClusters() Banner {
	clusters := v.ListClusters()
	switch {
	case !v.Status.Quorum:
		return Banner{levelCritical, "Node " + v.Status.Node + " has no quorum. It cannot say that any cluster is checked, and this page may be incomplete."}
	case !v.IsConfirmed:
		return Banner{levelWarning, "Node " + v.Status.Node + " is catching up. This page may be incomplete."}
	case v.Owner != nil:
		return Banner{levelWarning, "Cluster " + v.Filter.Cluster + " is owned by cell " + v.Owner.Name + "; " + DescribeOwner(v.Owner) + "."}
	case v.IsClusterUnknown():
		return Banner{levelCritical, "This cell has no cluster named " + v.Filter.Cluster + "."}
	case v.isClusterRetired():
		return Banner{levelWarning, "Cluster " + v.Filter.Cluster + " is retired, and is not checked."}
	case len(clusters) == 0 && v.Status.RemoteClusterCount > 0:
		return Banner{levelWarning, "This cell checks no cluster."}
	case len(clusters) == 0:
		return Banner{levelWarning, "No cluster is being checked. Start plimsoll agent or plimsoll send."}
	}
	return summarizeClusters(clusters, v.OpenIncidents)
}

func summarizeClusters(clusters []api.ClusterStatus, incidents []api.Incident) (banner Banner) {
	var uncheckedCount, criticalCount, warningCount, lostCount, uncoveredCount, uncoveredWindowCount, auditOutageCount int
	for _, cluster := range clusters {
		banner.Level = max(banner.Level, rateCluster(&cluster))
		criticalCount += cluster.CountFindings(api.SeverityCritical)
		warningCount += cluster.CountFindings(api.SeverityWarning)
		lostCount += len(cluster.ListWindowsLostSinceAttachment()) + len(cluster.DisputedWindows)
		uncoveredCount += len(cluster.Coverage)
		uncoveredWindowCount += len(cluster.UncoveredWindows)
		if cluster.HasAuditOutage {
			auditOutageCount++
		}
		if cluster.IsUnchecked() {
			uncheckedCount++
		}
	}
	for index := range incidents {
		banner.Level = max(banner.Level, rateSeverity(incidents[index].Severity))
	}
	sentences := []string{english.Plural(len(clusters), "cluster", "") + " current", english.Plural(len(incidents), "open incident", "")}
	if uncheckedCount > 0 {
		sentences[0] = fmt.Sprintf("%d of %s unchecked", uncheckedCount, english.Plural(len(clusters), "cluster", ""))
	}
	for _, counted := range []struct {
		count int
		noun  string
	}{
		{criticalCount, "critical finding"}, {warningCount, "warning finding"}, {lostCount, "lost window"}, {uncoveredCount, "coverage gap"},
		{uncoveredWindowCount, "uncovered window"}, {auditOutageCount, "audit outage"},
	} {
		if counted.count > 0 {
			sentences = append(sentences, english.Plural(counted.count, counted.noun, ""))
		}
	}
	banner.Text = strings.Join(sentences, ". ") + "."
	return banner
}

func rateSeverity(severity api.Severity) level {
	if severity == api.SeverityCritical {
		return levelCritical
	}
	return levelWarning
}

func rateCluster(cluster *api.ClusterStatus) level {
	switch {
	case cluster.CountFindings(api.SeverityCritical) > 0 || cluster.EvaluationFailed || cluster.LedgerOverLimit:
		return levelCritical
	case cluster.IsUnchecked() || cluster.OpenIncidentCount > 0 || cluster.CountFindings(api.SeverityWarning) > 0:
		return levelWarning
	case len(cluster.ListWindowsLostSinceAttachment())+len(cluster.DisputedWindows)+len(cluster.SourceFaults)+len(cluster.Coverage)+len(cluster.Findings) > 0,
		len(cluster.UncoveredWindows) > 0, cluster.HasAuditOutage:
		return levelNote
	}
	return levelHealthy
}

// rankCluster is highest for a cluster with a critical condition, and next for one that may hide any.
func rankCluster(cluster *api.ClusterStatus) int {
	switch {
	case rateCluster(cluster) == levelCritical:
		return 2
	case cluster.IsUnchecked():
		return 1
	}
	return 0
}

// FormatLink returns the address of the view at path with the current filter, in which pairs of names and values
// replace or add parameters.
func (v *View) FormatLink(path string, pairs ...any) string {
	parameters := url.Values{"cluster": {v.Filter.Cluster}, "tenant": {v.Filter.Tenant}, "node": {v.Filter.Node}, "rule": {string(v.Filter.Rule)}}
	for index := 0; index+1 < len(pairs); index += 2 {
		parameters.Set(fmt.Sprint(pairs[index]), fmt.Sprint(pairs[index+1]))
	}
	for name := range parameters {
		if parameters.Get(name) == "" {
			parameters.Del(name)
		}
	}
	return strings.TrimSuffix("#/"+path+"?"+parameters.Encode(), "?")
}

// compareUrgency puts open before resolved, active before inactive, unattended before acknowledged or muted, critical
// before warning, and then the incidents with more alerts.
func compareUrgency(a, b api.Incident) int {
	rank := func(listed *api.Incident) int {
		switch {
		case listed.Resolution != "":
			return 3
		case listed.ActiveCount == 0 && listed.MemberCount == 0:
			return 2
		case listed.Acknowledged != nil || listed.Muted:
			return 1
		}
		return 0
	}
	if a.Resolution != "" && b.Resolution != "" {
		return 0
	}
	// Orders of magnitude, so that rows do not swap with every alert.
	return cmp.Or(cmp.Compare(rank(&a), rank(&b)), cmp.Compare(rateSeverity(b.Severity), rateSeverity(a.Severity)),
		cmp.Compare(len(strconv.Itoa(b.AlertCount)), len(strconv.Itoa(a.AlertCount))))
}
