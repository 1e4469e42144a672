package display

import (
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

const maxUncertainFindings = 20

// UncheckedAction is an action with the verdict unchecked, and the state of its cluster that can explain the verdict.
type UncheckedAction struct {
	Version int64
	// Cluster is the status of the action's epoch.
	Cluster api.ClusterStatus
	// uncertainFindings has the first maxUncertainFindings of uncertainFindingCount findings.
	uncertainFindings     []api.Finding
	uncertainFindingCount int
}

// AddFinding takes a finding of the action's cluster, and ignores it unless it is uncertain.
func (u *UncheckedAction) AddFinding(line api.FindingLine) error {
	if line.Uncertainty == nil {
		return nil
	}
	u.uncertainFindingCount++
	if len(u.uncertainFindings) < maxUncertainFindings {
		u.uncertainFindings = append(u.uncertainFindings, line.Finding)
	}
	return nil
}

// WriteUncheckedAction writes the action's lost window, or else the uncertain findings of its cluster.
// A stored verdict has no evidence, so the findings are not attributed to the action.
func WriteUncheckedAction(w io.Writer, unchecked *UncheckedAction) error {
	headline := "UNCHECKED " + action.FormatID(unchecked.Cluster.Cluster, unchecked.Version) + " has no alert, and is not known to be safe"
	for _, window := range unchecked.Cluster.LostWindows {
		if window.From <= unchecked.Version && unchecked.Version <= window.To {
			return writeParagraph(w, headline, []string{fmt.Sprintf("It is in the lost window from version %d to %d.", window.From, window.To)})
		}
	}
	return writeParagraph(w, headline, append([]string{
		"Either its input fits both a safe history and a violation, or it could not be evaluated.",
		"In the first case it left an uncertain finding, which lasts until its condition clears or a violation is certain.",
		"For the second, see 'plimsoll status --cluster " + unchecked.Cluster.Cluster + "'.",
	}, unchecked.describeFindings()...))
}

func (u *UncheckedAction) describeFindings() []string {
	const state = "As far as it is checked, the cluster now has "
	if u.uncertainFindingCount == 0 {
		return []string{"", state + "no uncertain finding."}
	}
	lines := []string{"", state + english.Plural(u.uncertainFindingCount, "uncertain finding", "") + ", from this action or others:"}
	var ruleNames []api.Rule
	for _, finding := range u.uncertainFindings {
		lines = append(lines, formatHeadline(finding.Severity, finding.Cluster, finding.Summary, finding.Rule))
		for _, line := range DescribeFinding(&finding) {
			lines = append(lines, "  "+line)
		}
		ruleNames = append(ruleNames, finding.Rule)
	}
	if omittedCount := u.uncertainFindingCount - len(u.uncertainFindings); omittedCount > 0 {
		lines = append(lines, fmt.Sprintf("'plimsoll findings --cluster %s' also lists the other %d.", u.Cluster.Cluster, omittedCount))
	}
	slices.Sort(ruleNames)
	return append(lines, describeRunbooks(slices.Compact(ruleNames))...)
}
