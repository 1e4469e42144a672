package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) {
	if os.Getenv(serverConfigVariable) != "" {
		main()
		return
	}
	m.Run()
}

func TestEveryBatchAndAlertIsDelivered(t *testing.T) {
	o, err := parseOptions([]string{"--preset=tiny", "--rate=1000", "--duration=1s", "--streams=2", "--alert-bytes=5000", "--directory", t.TempDir()})
	require.NoError(t, err)
	measured, err := runBenchmark(t.Context(), o)
	require.NoError(t, err)
	require.NotEmpty(t, measured.latencies)
	require.Positive(t, measured.latencies[0])
}
