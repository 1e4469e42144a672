package security

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadTokenFileKeepsTextOfUnquotedClusters(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	content := "tokens: [{name: a, role: write, clusters: [007, 1.10, no], sha256: " + strings.Repeat("a", 64) + "}]"
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	file, err := ReadTokenFile(path)
	require.NoError(t, err)
	require.Equal(t, []string{"007", "1.10", "no"}, file.Tokens[0].Clusters)
}
