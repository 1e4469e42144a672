package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/cluster"
)

func FuzzDecodeEntry(f *testing.F) {
	from, to := cluster.Position{Step: 1, Index: 2, Digest: 3}, cluster.Position{Step: 4, Index: 1 << 40, Digest: 6}
	entry := &Entry{
		Time: time.Date(2027, 1, 7, 12, 0, 0, 1000, time.UTC), ID: 11, FeatureVersion: 3,
		Results:   []Result{{Name: "eu-1", From: from, To: to, Data: []byte("result")}},
		Configure: &Configure{ExpectedRevision: 7, Config: []byte("{}")},
		Command:   &Command{Machine: "incidents", Payload: []byte("payload")},
		Dispute: &Dispute{
			Name: "eu-1", From: from, To: to, Windows: []Window{{"eu-1@2", api.VersionRange{From: 8, To: 9}}}, Correction: []byte("correction"),
		},
	}
	decoded, err := DecodeEntry(EncodeEntry(entry))
	require.NoError(f, err)
	require.Equal(f, entry, decoded)
	f.Add(EncodeEntry(entry))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := DecodeEntry(data)
		if err != nil {
			return
		}
		canonical := EncodeEntry(decoded)
		decoded, err = DecodeEntry(canonical)
		require.NoError(t, err)
		require.Equal(t, canonical, EncodeEntry(decoded))
	})
}
