//go:build kubernetes

package kubernetes

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenBugChartsBoundNoMemory(t *testing.T) {
	t.Parallel()
	for chart, testCase := range map[string]struct{ template, values string }{
		"plimsoll":       {"statefulset.yaml", "tlsSecret=tls,tokensSecret=tokens"},
		"plimsoll-agent": {"deployment.yaml", "cluster=eu-1,servers={https://cell.invalid},credentialsSecret=credentials"},
	} {
		directory := t.TempDir()
		runHelm(t, 0, "template", chartDirectory+chart, "--output-dir="+directory, "--set=image.repository=plimsoll,"+testCase.values)
		manifest, err := os.ReadFile(filepath.Join(directory, chart, "templates", testCase.template))
		require.NoError(t, err)
		require.Contains(t, string(manifest), "requests")
		require.NotRegexp(t, `limits"?:|--memory-limit|--buffer-mib`, string(manifest), "chart %s is fixed: remove its known issue", chart)
	}
	t.Skip("expected failure: no flag or limit keeps a container within its memory request")
}
