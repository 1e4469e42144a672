// Package overlay lets a test build the module with altered source text, which exists only in the compiler's overlay.
package overlay

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Substitution replaces the only occurrence of Original in the file at Path, which is relative to the test's directory.
type Substitution struct{ Path, Original, Replacement string }

// Write returns the argument of go's -overlay flag that applies substitutions in order.
func Write(t *testing.T, substitutions ...Substitution) string {
	replacementPaths := map[string]string{}
	for _, s := range substitutions {
		path, err := filepath.Abs(s.Path)
		require.NoError(t, err)
		if replacementPaths[path] == "" {
			replacementPaths[path] = path
		}
		content, err := os.ReadFile(replacementPaths[path])
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(content), s.Original), "occurrences of %q in %s", s.Original, s.Path)
		replacementPaths[path] = filepath.Join(t.TempDir(), filepath.Base(path))
		require.NoError(t, os.WriteFile(replacementPaths[path], []byte(strings.Replace(string(content), s.Original, s.Replacement, 1)), 0o600))
	}
	document, err := json.Marshal(map[string]any{"Replace": replacementPaths})
	require.NoError(t, err)
	overlayPath := filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, document, 0o600))
	return overlayPath
}

var failedTestPattern = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)

// ListFailedTests runs go test with mutant and arguments, and returns the top-level tests that fail, and the output.
func ListFailedTests(t *testing.T, mutant Substitution, arguments ...string) (names []string, output []byte) {
	arguments = append([]string{"test", "-vet=off", "-overlay", Write(t, mutant)}, arguments...)
	output, _ = exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
	for _, match := range failedTestPattern.FindAllSubmatch(output, -1) {
		names = append(names, string(match[1]))
	}
	return names, output
}
