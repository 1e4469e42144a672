package cluster

import (
	"encoding/json"
	"fmt"
	"maps"
	"sync"
	"weak"

	"github.com/klauspost/compress/zstd"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/config"
)

// Each cluster's file stands alone, so it has the whole configuration. A large one is encoded and decoded once for all of them.
const (
	minPackedEvaluationBytes = 4 << 10
	// maxEvaluationBytes is far above the JSON of the largest valid configuration.
	maxEvaluationBytes = 256 << 20
)

// packedEvaluations has the results of packEvaluation for the evaluations in use.
var packedEvaluations = struct {
	sync.Mutex
	byEvaluation map[weak.Pointer[config.Evaluation]][]byte
}{byEvaluation: map[weak.Pointer[config.Evaluation]][]byte{}}

// packEvaluation returns the JSON of evaluation as a Zstandard frame, or nil if it is small.
func packEvaluation(evaluation *config.Evaluation) []byte {
	packedEvaluations.Lock()
	defer packedEvaluations.Unlock()
	packed, found := packedEvaluations.byEvaluation[weak.Make(evaluation)]
	if found {
		return packed
	}
	if document := mustEncode(json.Marshal(evaluation)); len(document) >= minPackedEvaluationBytes {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1)) // The options are valid.
		packed = encoder.EncodeAll(document, nil)
	}
	maps.DeleteFunc(packedEvaluations.byEvaluation, func(key weak.Pointer[config.Evaluation], _ []byte) bool { return key.Value() == nil })
	packedEvaluations.byEvaluation[weak.Make(evaluation)] = packed
	return packed
}

func unpackEvaluation(packed []byte) ([]byte, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxEvaluationBytes))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return decoder.DecodeAll(packed, nil)
}

// writeState writes stored, and then its evaluation if that is packed.
func writeState(writer codec.StreamWriter, stored storedState) error {
	configure, packed := stored.Log.Configure, []byte(nil)
	if configure.Evaluation != nil && feature.Version(configure.FeatureVersion).Has(feature.PackedEvaluation) {
		packed = packEvaluation(configure.Evaluation)
	}
	if packed == nil {
		return writer.WriteJSON(&stored)
	}
	stripped := *configure
	stripped.Evaluation, stored.HasPackedEvaluation = nil, true
	stored.Log.Configure = &stripped
	if stored.Contents.LedgerConfigure == configure {
		stored.Contents.LedgerConfigure, stored.SharesConfigure = nil, true
	}
	if err := writer.WriteJSON(&stored); err != nil {
		return err
	}
	return writer.WriteRecord(packed)
}

// readStoredState is the inverse of writeState.
func readStoredState(reader codec.StreamReader, stored *storedState) error {
	if err := reader.ReadJSON(stored); err != nil || !stored.HasPackedEvaluation {
		return err
	}
	packed, err := reader.ReadRecord()
	if err == nil {
		stored.Log.Configure.Evaluation, err = decodeEvaluation(packed, unpackEvaluation)
	}
	if err != nil {
		return fmt.Errorf("read the packed configuration: %w", err)
	}
	if stored.SharesConfigure {
		stored.Contents.LedgerConfigure = stored.Log.Configure
	}
	return nil
}
