package notify

import (
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestShippedRoutesOutlastTheWaitsOfAnAlertmanagerPair(t *testing.T) {
	// By default, the second instance waits 15 s for the first. A starting one waits up to 20 s if its peer joins meanwhile.
	const longestWait = 20 * time.Second
	routes, err := os.ReadFile("../../../deploy/alertmanager/alertmanager.yaml")
	require.NoError(t, err)
	matches := regexp.MustCompile(`group_interval: (\w+)`).FindAllSubmatch(routes, -1)
	require.NotEmpty(t, matches)
	for _, match := range matches {
		interval, err := time.ParseDuration(string(match[1]))
		require.NoError(t, err)
		require.Greater(t, interval, longestWait)
	}
}
