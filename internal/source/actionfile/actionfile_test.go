package actionfile_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
	"github.com/to-harbor/plimsoll/test/recording"
)

// recordingLength makes a recording span several chunks.
const recordingLength = 50_000

func writeRecording(t *testing.T, name string) (string, []action.Action) {
	actions := make([]action.Action, recordingLength)
	for index := range actions {
		actions[index] = action.Action{Cluster: "eu-1", Version: int64(index + 1), PrevVersion: int64(index), Body: &action.Unbind{Pod: "é"}}
	}
	path := filepath.Join(t.TempDir(), name)
	writer, err := actionfile.Create(path)
	require.NoError(t, err)
	require.NoError(t, writer.Write(actions...))
	require.NoError(t, writer.Close())
	return path, actions
}

func rewriteFile(t *testing.T, path string, change func([]byte) []byte) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, change(data), 0o600))
}

func TestRecordingRoundTripsAndTruncationIsReported(t *testing.T) {
	for _, name := range []string{"a.jsonl", "a.jsonl.gz", "a.ZST"} {
		path, expected := writeRecording(t, name)
		actual, err := recording.ReadAll(t.Context(), path)
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		rewriteFile(t, path, func(data []byte) []byte { return data[:len(data)-3] })
		_, err = recording.ReadAll(t.Context(), path)
		require.ErrorContains(t, err, name)
	}
}

func TestUTF16ReadsLikeUTF8(t *testing.T) {
	path, expected := writeRecording(t, "a.jsonl")
	rewriteFile(t, path, func(data []byte) []byte {
		encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(data)
		require.NoError(t, err)
		return encoded
	})
	actual, err := recording.ReadAll(t.Context(), path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestErrorCountsLinesAcrossChunks(t *testing.T) {
	path, _ := writeRecording(t, "a.jsonl")
	rewriteFile(t, path, func(data []byte) []byte { return bytes.Replace(data, []byte(":45678,"), []byte(":0,"), 1) })
	_, err := recording.ReadAll(t.Context(), path)
	require.ErrorContains(t, err, "a.jsonl: line 45678: version")
}

type endlessLine struct{}

func (endlessLine) Read(buffer []byte) (int, error) {
	clear(buffer)
	return len(buffer), nil
}

func TestEndlessLineIsRefused(t *testing.T) {
	input := io.MultiReader(strings.NewReader("\n\n"), endlessLine{})
	err := actionfile.Read(t.Context(), []string{"-"}, input, func([]action.Action) error { return nil })
	require.ErrorIs(t, err, action.ErrTooLarge)
	require.ErrorContains(t, err, "standard input: line 3")
}

func TestLinesFromOpenPipeArePassedOn(t *testing.T) {
	const line = `{"cluster":"eu-1","version":0,"heartbeat":{}}` + "\n"
	rest, writer := io.Pipe()
	actionCount := 0
	err := actionfile.Read(t.Context(), []string{"-"}, io.MultiReader(strings.NewReader(line), rest), func(actions []action.Action) error {
		actionCount += len(actions)
		return writer.Close()
	})
	require.NoError(t, err)
	require.Equal(t, 1, actionCount)
}

func TestCompressedStandardInputIsDetected(t *testing.T) {
	expected, err := action.ParseJSONLines([]byte(`{"cluster":"eu-1","version":1,"heartbeat":{}}`))
	require.NoError(t, err)
	for _, name := range []string{"a.gz", "a.zst"} {
		var compressed bytes.Buffer
		writer, err := actionfile.NewWriter(&compressed, name)
		require.NoError(t, err)
		require.NoError(t, writer.Write(expected...))
		require.NoError(t, writer.Close())
		var actual []action.Action
		require.NoError(t, actionfile.Read(t.Context(), []string{actionfile.StandardStream}, &compressed, func(actions []action.Action) error {
			actual = append(actual, actions...)
			return nil
		}))
		require.Len(t, actual, 1)
		require.Equal(t, expected[0].ID(), actual[0].ID())
	}
}

// pzstd starts each file with a skippable frame.
func TestSkippableZstdFrameIsIgnored(t *testing.T) {
	path, expected := writeRecording(t, "a.zst")
	rewriteFile(t, path, func(data []byte) []byte { return append([]byte("\x50\x2a\x4d\x18\x04\x00\x00\x00abcd"), data...) })
	actual, err := recording.ReadAll(t.Context(), path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
