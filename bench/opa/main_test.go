package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestEnginesMatchTheGroundTruth(t *testing.T) {
	generated, err := generateTrace(1, 10_000)
	require.NoError(t, err)
	require.NotEmpty(t, generated.expected)
	for _, newEngine := range []func() (engine, error){newLedgerEngine, newOPAEngine} {
		_, err := generated.timeEngine(newEngine)
		require.NoError(t, err)
	}
	generated.expected[generated.initial[0].Version] = api.RuleNodeOvercommit
	_, err = generated.timeEngine(newLedgerEngine)
	require.ErrorContains(t, err, "differ")
}
