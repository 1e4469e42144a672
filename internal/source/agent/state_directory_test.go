package agent

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/source/kube"
)

func TestRestartedAgentSendsTheCommitsOfAnOutageFromItsFiles(t *testing.T) {
	for _, restartsDuringOutage := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsDuringOutage=", restartsDuringOutage), func(t *testing.T) {
			directory := t.TempDir()
			runFixture(t, func(t *testing.T, f *fixture) {
				f.source.RecordingDirectory = directory
				startAgent := func(isDisconnected bool) *testAgent {
					return f.startAgent(func(a *testAgent) {
						a.isDisconnected.Store(isDisconnected)
						f.source.Cell = &kube.CellFeed{Cell: a, Cluster: testCluster}
					})
				}
				first := startAgent(false)
				expectedWindows := f.requireCurrent(testCluster, 1, 0).LostWindows
				first.isDisconnected.Store(true)
				expectedAlerts := f.commitOvercommitsDuringOutage()
				require.Error(t, first.stop())
				second := startAgent(restartsDuringOutage)
				if restartsDuringOutage {
					expectedAlerts = append(expectedAlerts, f.commitOvercommitsDuringOutage()...)
					second.isDisconnected.Store(false)
				}
				record := f.requireCurrent(testCluster, 1, 0)
				require.Equal(t, expectedAlerts, record.listAlertVersions())
				require.Equal(t, expectedWindows, record.LostWindows)
				files, err := os.ReadDir(directory)
				require.NoError(t, err)
				require.Empty(t, files)
			})
		})
	}
}

// grantCell answers with grant, and remembers the last argument of RecordGrant.
type grantCell struct{ grant, recordedGrant string }

func (c *grantCell) RecordGrant(token string) { c.recordedGrant = token }

func (c *grantCell) Download(context.Context, string, string) (io.ReadCloser, error) {
	return io.NopCloser(strings.NewReader(fmt.Sprintf(`{"grant":%q}`, c.grant))), nil
}

func TestRestartedAgentKnowsTheLastGrant(t *testing.T) {
	path := filepath.Join(t.TempDir(), "grant")
	runFixture(t, func(t *testing.T, f *fixture) {
		var expected string
		// An instance that accepts no actions has no grant.
		for _, grant := range []string{"first", "second", "", ""} {
			cell := &grantCell{grant: grant}
			file, err := OpenGrantFile(path, cell)
			require.NoError(t, err)
			require.Equal(t, expected, cell.recordedGrant)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			file.StoreGrants(ctx, f.options)
			cancel()
			if grant != "" {
				expected = grant
			}
		}
	})
}
