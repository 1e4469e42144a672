// Package manual_test checks the links of the manual and the journal, and the list of known issues.
package manual_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repository = os.DirFS("../..")

	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s:]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\p{L}\p{N}_ -]`)
)

func listPages(t *testing.T, directory string) (pages []string) {
	t.Helper()
	require.NoError(t, fs.WalkDir(repository, directory, func(name string, _ fs.DirEntry, err error) error {
		if path.Ext(name) == ".md" {
			pages = append(pages, name)
		}
		return err
	}))
	require.NotEmpty(t, pages)
	return pages
}

// readProse returns the text of page without its code blocks.
func readProse(t *testing.T, page string) string {
	t.Helper()
	content, err := fs.ReadFile(repository, page)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(content), "")
}

type link struct{ target, anchor string }

// listLinks returns the relative links of page, with targets that are relative to the repository.
func listLinks(t *testing.T, page string) (links []link) {
	t.Helper()
	for _, match := range linkPattern.FindAllStringSubmatch(readProse(t, page), -1) {
		target, anchor, _ := strings.Cut(match[1], "#")
		if target == "" {
			target = path.Base(page)
		}
		links = append(links, link{path.Join(path.Dir(page), target), anchor})
	}
	return links
}

func listAnchors(t *testing.T, page string) (anchors []string) {
	t.Helper()
	for _, match := range headingPattern.FindAllStringSubmatch(readProse(t, page), -1) {
		heading := punctuationPattern.ReplaceAllString(linkPattern.ReplaceAllString(match[1], ""), "")
		anchors = append(anchors, strings.ReplaceAll(strings.ToLower(heading), " ", "-"))
	}
	return anchors
}

func TestLinksHaveTargets(t *testing.T) {
	for _, page := range slices.Concat([]string{"README.md", "CHANGELOG.md"}, listPages(t, "docs"), listPages(t, "journal")) {
		for _, link := range listLinks(t, page) {
			_, err := fs.Stat(repository, link.target)
			// A journal entry is not rewritten when the section that it cites changes.
			if assert.NoError(t, err, "a link of %s", page) && link.anchor != "" && !strings.HasPrefix(page, "journal/") {
				assert.True(t, slices.Contains(listAnchors(t, link.target), link.anchor), "%s links to %s#%s", page, link.target, link.anchor)
			}
		}
	}
}

func TestIndexesListEveryPage(t *testing.T) {
	for _, directory := range []string{"docs", "journal"} {
		index := path.Join(directory, "README.md")
		links := listLinks(t, index)
		for _, page := range listPages(t, directory) {
			isBugNote := path.Dir(page) == "journal/bugs" // The index links to that directory.
			assert.True(t, page == index || isBugNote || slices.Contains(links, link{target: page}), "%s does not list %s", index, page)
		}
	}
}
