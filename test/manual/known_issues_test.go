package manual_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/test/reference"
)

const knownIssuesPage = "docs/known-issues.md"

var issueRowPattern = regexp.MustCompile(`^\| \*\*(.+?)\*\* .* \| ([^|]+) \|$`)

// knownIssue is one row of knownIssuesPage. tests is its last column.
type knownIssue struct{ summary, tests string }

type issueArea struct {
	title  string
	issues []knownIssue
}

func listIssueAreas(t *testing.T) (areas []issueArea) {
	for _, section := range strings.Split(readProse(t, knownIssuesPage), "\n## ")[1:] {
		title, _, _ := strings.Cut(section, "\n")
		_, table, _ := strings.Cut(section, "---|\n")
		area := issueArea{title: title}
		for row := range strings.SplitSeq(strings.TrimSpace(table), "\n") {
			match := issueRowPattern.FindStringSubmatch(row)
			require.NotNil(t, match, "section %q of %s: expected a row that starts with a bold summary, got %q", title, knownIssuesPage, row)
			area.issues = append(area.issues, knownIssue{match[1], match[2]})
		}
		areas = append(areas, area)
	}
	require.NotEmpty(t, areas)
	return areas
}

func TestKnownIssuesReferenceIsCurrent(t *testing.T) {
	var text strings.Builder
	for _, area := range listIssueAreas(t) {
		fmt.Fprintf(&text, "<details><summary>%s (%d)</summary>\n\n", area.title, len(area.issues))
		for _, issue := range area.issues {
			fmt.Fprintln(&text, "-", issue.summary)
		}
		text.WriteString("\n</details>\n")
	}
	reference.RequireCurrentPart(t, "../../README.md", text.String())
}
