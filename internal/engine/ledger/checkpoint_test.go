package ledger

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/format"
)

// collectCheckpoints returns a checkpoint after each line of each scenario.
func collectCheckpoints(t testing.TB) [][]byte {
	var checkpoints [][]byte
	for _, path := range listScenarios(t) {
		runScenario(t, path, func(s *script) { checkpoints = append(checkpoints, encodeCheckpoint(t, s.Freeze())) })
	}
	return checkpoints
}

func TestLoadRejectsTruncatedOrForeignInput(t *testing.T) {
	checkpoint := slices.MaxFunc(collectCheckpoints(t), func(a, b []byte) int { return len(a) - len(b) })
	loadBytes := func(data []byte, cluster string) error {
		_, err := Load(bytes.NewReader(data), cluster, Options{})
		return err
	}
	for offset := range checkpoint {
		require.ErrorIs(t, loadBytes(checkpoint[:offset], scriptCluster), io.ErrUnexpectedEOF)
	}
	require.ErrorContains(t, loadBytes(checkpoint, "us-1"), `input is the ledger of cluster "eu-1"`)
	checkpoint[len(format.Magic)] = 9
	require.ErrorContains(t, loadBytes(checkpoint, scriptCluster), "unsupported format version 9")
}

func TestLoadReadsOnlyItsOwnBytes(t *testing.T) {
	input := bytes.NewBuffer(append(encodeCheckpoint(t, newScript(t).Freeze()), "trailer"...))
	_, err := Load(input, scriptCluster, Options{})
	require.NoError(t, err)
	require.Equal(t, "trailer", input.String())
}

func TestWriteToReturnsTheWriteError(t *testing.T) {
	reader, writer := io.Pipe()
	require.NoError(t, reader.Close())
	_, err := newScript(t).Freeze().WriteTo(writer)
	require.ErrorIs(t, err, io.ErrClosedPipe)
}

// requireWorkingIfLoaded requires that whatever Load accepts is a working ledger. Detecting damage is left to the stream
// that embeds a checkpoint.
func requireWorkingIfLoaded(t *testing.T, checkpoint []byte) {
	loaded, err := Load(bytes.NewReader(checkpoint), scriptCluster, Options{})
	if err != nil {
		return
	}
	loaded.Configure(nil, 0)
	loaded.Findings()
	encodeCheckpoint(t, loaded.Freeze())
	loaded.version = 1 << 40
	s := &script{Ledger: loaded, t: t}
	s.requireSafe(`"snapshot":{}`)
	// An empty snapshot does not repair a quota that another tenant has removed.
	for _, finding := range loaded.Findings() {
		require.Equal(t, api.RuleCrossTenantWrite, finding.Rule)
		loaded.Apply([]*action.Action{{Version: loaded.Version() + 1, Body: &action.PutQuota{Tenant: finding.Subject.Tenant}}}, s.now)
	}
	require.Empty(t, loaded.Findings())
}

func TestNoFlippedBitMakesLoadPanic(t *testing.T) {
	for _, path := range listScenarios(t) {
		var largest []byte
		runScenario(t, path, func(s *script) {
			if checkpoint := encodeCheckpoint(t, s.Freeze()); len(checkpoint) > len(largest) {
				largest = checkpoint
			}
		})
		for offset := range largest {
			damaged := slices.Clone(largest)
			damaged[offset] ^= 1 << (offset % 3)
			requireWorkingIfLoaded(t, damaged)
		}
	}
}

func FuzzLoad(f *testing.F) {
	for _, checkpoint := range collectCheckpoints(f) {
		f.Add(checkpoint)
	}
	f.Fuzz(requireWorkingIfLoaded)
}
