package manual_test

import (
	"io/fs"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// appVersion is the default tag of a chart's image, so an upgrade with a stale one keeps the former image.
func TestChartsHaveTheVersionOfTheNewestRelease(t *testing.T) {
	changelog, err := fs.ReadFile(repository, "CHANGELOG.md")
	require.NoError(t, err)
	release := regexp.MustCompile(`(?m)^## (\d+\.\d+\.\d+)$`).FindStringSubmatch(string(changelog))[1]
	for _, name := range []string{"plimsoll", "plimsoll-agent"} {
		chart, err := fs.ReadFile(repository, "deploy/helm/"+name+"/Chart.yaml")
		require.NoError(t, err)
		require.Contains(t, string(chart), "\nversion: "+release+"\nappVersion: "+release+"\n", name)
	}
}
