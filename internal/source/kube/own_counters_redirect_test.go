package kube

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/client"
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
	_, err = (&CounterFeed{Cell: cell, Cluster: "eu-1"}).fetchCounters(t.Context())
	require.Error(t, err)
}
