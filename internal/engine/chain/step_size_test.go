package chain

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
)

func TestStepCountsTheBytesOfLongNames(t *testing.T) {
	const stepBytes = 1 << 20
	name := strings.Repeat("n", action.MaxNameBytes)
	for _, body := range []action.Body{
		&action.Bind{Pod: name, Namespace: name, Node: "node"},
		&action.Bind{Pod: "pod", Namespace: "batch", Node: "node", Requests: action.Amounts{{Name: name}}, Claims: []string{name}},
		&action.Allocate{Claim: "claim", Namespace: "batch", Devices: []action.Entry{{Pool: name, Device: name}}},
	} {
		chain, actions := newTestChain(t), newActions(0, 4000)
		chain.step.MaxBytes = stepBytes
		for index := range actions {
			actions[index].Body = body
		}
		require.LessOrEqual(t, len(chain.runStep(actions...).Ready), stepBytes/(2*len(name)))
	}
}
