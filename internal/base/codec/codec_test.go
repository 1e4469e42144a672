package codec

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadVersions(f *testing.F) {
	f.Add(AppendVersions(nil, []int64{1, 2, 300, math.MaxInt64}))
	f.Add(AppendInt(AppendInt([]byte{2}, int64(math.MaxInt64)), 1))
	f.Add(AppendInt(nil, int64(math.MaxInt64)))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoder := NewDecoder(data)
		versions := decoder.ReadVersions()
		if decoder.Finish() != nil {
			return
		}
		ascending := append([]int64{0}, versions...)
		require.IsIncreasing(t, ascending)
		decoder = NewDecoder(AppendVersions(nil, versions))
		require.Equal(t, versions, decoder.ReadVersions())
		require.NoError(t, decoder.Finish())
	})
}

func TestStreamDetectsEveryFlippedBitAndTruncation(t *testing.T) {
	var buffer bytes.Buffer
	writer, err := NewStreamWriter(&buffer, "test/1")
	require.NoError(t, errors.Join(err, writer.WriteJSON([]int{1, 2, 3}), writer.Close()))
	readValues := func(data []byte) (values []int, err error) {
		reader, err := NewStreamReader(bytes.NewReader(data), "test/1")
		if err != nil {
			return nil, err
		}
		err = reader.ReadJSON(&values)
		return values, err
	}
	values, err := readValues(buffer.Bytes())
	require.NoError(t, err)
	require.Equal(t, []int{1, 2, 3}, values)
	for bit := range buffer.Len() * 8 {
		damaged := slices.Clone(buffer.Bytes())
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err = readValues(damaged)
		require.Error(t, err, "bit %d flipped", bit)
		_, err = readValues(damaged[:bit/8])
		require.Error(t, err, "truncated to %d bytes", bit/8)
	}
}
