package load_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/source/simulator/load"
)

func TestVerifyVerdictsDetectsEveryDifference(t *testing.T) {
	fleet, _, err := parseFleet("--clusters=1")
	require.NoError(t, err)
	for range 1000 {
		fleet.Next(0)
	}
	var output strings.Builder
	require.NoError(t, load.WriteExpectedVerdicts(&output, fleet))
	correct := output.String()
	verifyReply := func(reply string) error {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, reply) }))
		defer server.Close()
		cell, err := client.New(client.Options{Servers: []string{server.URL}})
		require.NoError(t, err)
		return load.VerifyVerdicts(t.Context(), cell, fleet)
	}
	require.NoError(t, verifyReply(correct))

	lines := strings.SplitAfter(correct, "\n")
	for name, reply := range map[string]string{
		"first verdict missing": strings.Join(lines[1:], ""),
		"last verdict missing":  strings.Join(lines[:999], ""),
		"last verdict repeated": correct + lines[999],
		"safe reads unchecked":  strings.Replace(correct, `"safe"`, `"unchecked"`, 1),
		"violation reads safe":  strings.Replace(correct, `"violation"`, `"safe"`, 1),
		"further rule":          strings.Replace(correct, `"rules":[`, `"rules":["capacity-inflated",`, 1),
	} {
		require.Error(t, verifyReply(reply), name)
	}
}
