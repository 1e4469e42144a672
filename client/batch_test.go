package client

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
)

func TestJSONBatchWithOversizedLineIsStillDecodable(t *testing.T) {
	// Each device takes 20 bytes as JSON, and fewer in the binary encoding.
	pool := &action.PutPool{Name: "p"}
	for index := range action.MaxLineBytes / 20 {
		pool.Devices = append(pool.Devices, action.Device{Name: fmt.Sprintf("%08d", index)})
	}
	unbind := &action.Unbind{Pod: "a"}
	cell, err := New(Options{Servers: []string{"http://127.0.0.1:1"}, Encoding: EncodingJSON})
	require.NoError(t, err)
	var versions []int64
	for _, batch := range cell.EncodeBatches([]action.Action{
		{Cluster: "c", Version: 1, Body: unbind},
		{Cluster: "c", Version: 2, PrevVersion: 1, Body: pool},
		{Cluster: "c", Version: 3, PrevVersion: 2, Body: unbind},
	}) {
		decoded, err := batch.decodeActions()
		require.NoError(t, err)
		for index := range decoded {
			versions = append(versions, decoded[index].Version)
		}
	}
	require.Equal(t, []int64{1, 2, 3}, versions)
}
