package server

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/fleet"
)

// futureSettingNode takes any console_url for a setting of feature version 4.
type futureSettingNode struct{ Node }

func (n futureSettingNode) FindFleetConfigVersion(settings *config.Config) feature.Version {
	if settings.ConsoleURL != "" {
		return feature.Release031
	}
	return n.Node.FindFleetConfigVersion(settings)
}

func TestConfigurationThatOneCellCannotApplyCommitsNowhere(t *testing.T) {
	for name, test := range map[string]struct {
		version  uint64
		document string
	}{
		"archive":            {feature.Release020, `{"archive":{"url":"/archive"}}`},
		"filter":             {feature.Release020, `{"receivers":[{"name":"r","alertmanager":{"urls":["http://127.0.0.1:1"]},"filter":{"rules":["archive-behind"]}}]}`},
		"maintenance window": {feature.Release020, `{"maintenance_windows":[{"rules":["cell-unreachable"],"start":"2027-01-01T00:00:00Z","end":"2027-01-02T00:00:00Z","reason":"r"}]}`},
		"next release":       {feature.Release030, `{"console_url":"https://console.example.com"}`},
	} {
		t.Run(name, func(t *testing.T) {
			cells := startUninitializedCells(t, 2, 0)
			for _, s := range cells {
				s.handler.options.Node = futureSettingNode{s.handler.options.Node}
			}
			useLowMemoryNodes(cells[:1]).Store(feature.Release031)
			version := useLowMemoryNodes(cells[1:])
			version.Store(test.version)
			initializeFleet(t, cells...)
			settings, err := config.Read(strings.NewReader(test.document))
			require.NoError(t, err)
			for _, s := range cells {
				err := s.handler.mover.ShareConfig(t.Context(), settings, 1)
				require.ErrorIs(t, err, fleet.ErrConflict)
				require.ErrorContains(t, err, "and cell c2 has")
			}
			reconcileCells(t, cells...)
			requireReply(t, cells[0].sendRequest("GET /v1/config", nil), http.StatusOK, "{}")

			version.Store(feature.Release031)
			require.NoError(t, cells[0].handler.mover.ShareConfig(t.Context(), settings, 1))
		})
	}
}
