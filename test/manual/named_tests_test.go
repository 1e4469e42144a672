package manual_test

import (
	"io/fs"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	packagePattern  = regexp.MustCompile("^ ?`([a-z0-9/]+)`[:,]")
	testNamePattern = regexp.MustCompile("`([A-Z]\\w+)`")
	caseTextPattern = regexp.MustCompile(`"([^"]+)"`)
)

// readExpectedFailures returns, for each directory, its files that have an expected failure or a benchmark, or the cases of one.
func readExpectedFailures(t *testing.T) map[string]string {
	sources := map[string]string{}
	for _, root := range []string{"client", "cmd", "internal", "test"} {
		require.NoError(t, fs.WalkDir(repository, root, func(name string, _ fs.DirEntry, err error) error {
			directory, _, hasCases := strings.Cut(name, "/testdata/open-bug")
			if err != nil || !hasCases && !strings.HasSuffix(name, "_test.go") {
				return err
			}
			content, err := fs.ReadFile(repository, name)
			if text := string(content); hasCases {
				sources[directory] += text
			} else if strings.Contains(text, "\nfunc TestOpenBug") || strings.Contains(text, "\nfunc Benchmark") {
				sources[path.Dir(name)] += text
			}
			return err
		}))
	}
	return sources
}

func TestKnownIssuesNameExistingTests(t *testing.T) {
	sources := readExpectedFailures(t)
	for _, area := range listIssueAreas(t) {
		for _, issue := range area.issues {
			for tests := range strings.SplitSeq(issue.tests, ";") {
				packageMatch := packagePattern.FindStringSubmatch(tests)
				if packageMatch == nil {
					assert.Equal(t, "Speed", area.title, "the row %q names no package", issue.summary)
					continue
				}
				var source strings.Builder
				for directory, text := range sources {
					if strings.HasSuffix("/"+directory, "/"+packageMatch[1]) {
						source.WriteString(text)
					}
				}
				var patterns []string
				for _, match := range testNamePattern.FindAllStringSubmatch(tests, -1) {
					patterns = append(patterns, `func (TestOpenBug)?`+match[1]+`\(`)
				}
				for _, match := range caseTextPattern.FindAllStringSubmatch(tests, -1) {
					patterns = append(patterns, regexp.QuoteMeta(match[1]))
				}
				assert.NotEmpty(t, patterns, "the row %q names no test", issue.summary)
				for _, pattern := range patterns {
					if !regexp.MustCompile(pattern).MatchString(source.String()) {
						t.Errorf("the row %q: no expected failure of package %s matches %s", issue.summary, packageMatch[1], pattern)
					}
				}
			}
		}
	}
}
