package query

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

type fakeOwnership struct {
	Ownership
	refusal error
}

func (o *fakeOwnership) CheckRead(string) error { return o.refusal }

func TestReadOfAClusterThatLeavesAtAnyStepIsRedirected(t *testing.T) {
	redirect, unconfirmed := errors.New("redirect"), errors.New("unconfirmed")
	for _, test := range []struct {
		departure            string
		confirmErr, expected error
		expectedSteps        []string
	}{
		{departure: "never", expectedSteps: []string{"start", "confirm", "read"}},
		{departure: "never", confirmErr: unconfirmed, expected: unconfirmed, expectedSteps: []string{"start", "confirm"}},
		{departure: "start", expected: redirect, expectedSteps: []string{"start"}},
		{departure: "confirm", confirmErr: unconfirmed, expected: redirect, expectedSteps: []string{"start", "confirm"}},
		{departure: "read", expected: redirect, expectedSteps: []string{"start", "confirm", "read"}},
	} {
		ownership, steps := &fakeOwnership{}, []string{}
		runStep := func(name string, result error) error {
			if steps = append(steps, name); name == test.departure {
				ownership.refusal = redirect
			}
			return result
		}
		require.NoError(t, runStep("start", nil))
		confirm := func(context.Context) error { return runStep("confirm", test.confirmErr) }
		err := (&Reader{Ownership: ownership}).ReadCluster(t.Context(), "eu-1", confirm, func() error { return runStep("read", nil) })
		require.Equal(t, test.expected, err, test.departure)
		require.Equal(t, test.expectedSteps, steps, test.departure)
	}
}
