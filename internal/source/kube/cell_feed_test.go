package kube

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

func TestRedirectIsNotTakenForAnEmptyListOfCounters(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.WriteHeader(http.StatusTemporaryRedirect)
		fmt.Fprintf(w, `{"error":"moved","cell_map":{"cells":[{"name":"a","servers":["http://%s"],"default":true}]}}`, r.Host)
	}))
	defer server.Close()
	cell, err := client.New(client.Options{Servers: []string{server.URL}})
	require.NoError(t, err)
	defer cell.Close()
	_, err = (&CellFeed{Cell: cell, Cluster: "eu-1"}).fetchInputs(t.Context())
	require.ErrorIs(t, err, stream.ErrCellUnavailable)
}

// versionedCell is a CellReader without own counters.
type versionedCell struct{ status api.Status }

func (*versionedCell) GetOwnCounters(context.Context, string, any) error { return nil }

func (c *versionedCell) ClusterStatus(context.Context, string) (api.Status, error) {
	return c.status, nil
}

func TestConnectionHasFeatureVersionOfCell(t *testing.T) {
	cell := &versionedCell{}
	source := Source{Store: kubetest.NewStore(), Cell: &CellFeed{Cell: cell, Cluster: "eu-1"}}
	_, err := source.connect(t.Context())
	require.ErrorIs(t, err, stream.ErrCellUnavailable)

	cell.status.Ready = true
	former, err := source.connect(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, feature.Release020, former.Options.FeatureVersion, "release 0.2.0 omits it")

	cell.status.FeatureVersion = feature.Release030
	for _, isReady := range []bool{true, false} {
		cell.status.Ready = isReady
		current, err := source.connect(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, feature.Release030, current.Options.FeatureVersion)
		require.NotEqual(t, former.GetFingerprint(), current.GetFingerprint())
	}
}
