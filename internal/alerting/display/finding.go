package display

import (
	"io"

	"github.com/to-harbor/plimsoll/api"
)

// WriteFindings writes for each finding a headline and, indented, its likely cause and who is at risk.
func WriteFindings(w io.Writer, findings []api.Finding) error {
	for _, finding := range findings {
		headline := formatHeadline(finding.Severity, finding.Cluster, finding.Summary, finding.Rule)
		if err := writeParagraph(w, headline, DescribeFinding(&finding)); err != nil {
			return err
		}
	}
	return nil
}

// DescribeFinding returns unescaped sentences on a finding's likely cause and who is at risk.
func DescribeFinding(finding *api.Finding) []string {
	lines := describeEvidence(finding.Cluster, &finding.Evidence, finding.Holders)
	if finding.Excepted {
		lines = append(lines, "An exception covers it.")
	}
	return lines
}

// WriteFindingTable writes one row for each finding.
func WriteFindingTable(w io.Writer, findings []api.Finding) error {
	rows := [][]string{{"CLUSTER", "SEVERITY", "RULE", "SUMMARY"}}
	for _, finding := range findings {
		if finding.Uncertainty != nil {
			finding.Summary += " (uncertain: " + finding.Uncertainty.Reason + ")"
		}
		rows = append(rows, []string{finding.Cluster, string(finding.Severity), string(finding.Rule), finding.Summary})
	}
	return WriteTable(w, rows)
}
