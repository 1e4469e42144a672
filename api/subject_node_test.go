package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
)

func TestNodeIsReadFromTheNameOfACounter(t *testing.T) {
	for _, example := range [][3]string{
		{"host-port", "k1/TCP/443", "k1"}, {"virtual-function", "k1/0000:3b:02.0", "k1"},
		{"device", "kai/k1/group", "k1"}, {"fraction", "hami/k1/GPU-0[0-1]", "k1"}, {"device", "volcano/k1/0 (unhealthy)", "k1"}, {"device", "nvidia/k1", "k1"},
		{"device", "node7/gpu-0", ""}, {"queue", "kai/research", ""},
	} {
		subject := api.Subject{Family: example[0], Counter: example[1]}
		require.Equal(t, example[2], subject.GetNode(), example)
	}
}
