package harness

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const maxPackageDepth = 8

// ListManualExamples returns the YAML blocks of a section of docs/page.
func ListManualExamples(t testing.TB, page, heading string) (examples []string) {
	t.Helper()
	// A test runs in the directory of its package.
	root := "."
	for _, err := os.Stat("go.mod"); err != nil && strings.Count(root, "..") < maxPackageDepth; _, err = os.Stat(filepath.Join(root, "go.mod")) {
		root = filepath.Join(root, "..")
	}
	content, err := os.ReadFile(filepath.Join(root, "docs", page))
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(content), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, block := range strings.Split(section, "```yaml\n")[1:] {
		example, _, _ := strings.Cut(block, "```")
		examples = append(examples, example)
	}
	require.NotEmpty(t, examples, "%s has no section %q with YAML", page, heading)
	return examples
}
