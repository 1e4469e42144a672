package fleet

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

func TestArchiveRefusesACursorOfLostHistory(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"seq":4,"generation":7}`+"\n"+`{"seq":5,"generation":8}`+"\n")
	}))
	defer server.Close()
	directory, err := client.New(client.Options{Servers: []string{server.URL}})
	require.NoError(t, err)
	checkGeneration := func(generation uint32) error {
		return checkArchivedCursor(t.Context(), directory, "b", api.AlertQuery{After: 4, Generation: &generation})
	}
	require.ErrorContains(t, checkGeneration(0), "was lost")
	require.NoError(t, checkGeneration(7))
	require.NoError(t, checkGeneration(8))
}
