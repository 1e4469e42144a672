package cluster

import (
	"crypto/sha256"
	"encoding/json"
	"maps"
	"sync"
	"weak"

	"github.com/to-harbor/plimsoll/internal/config"
)

// decodedEvaluations has the evaluations in use, by the digest of their stored form. Every cluster's file has a copy of the
// configuration, and a decoded copy for each could exceed the node's memory.
var decodedEvaluations = struct {
	sync.Mutex
	byDigest map[[sha256.Size]byte]weak.Pointer[config.Evaluation]
}{byDigest: map[[sha256.Size]byte]weak.Pointer[config.Evaluation]{}}

// UnmarshalJSON implements json.Unmarshaler. Equal documents share one Evaluation.
func (c *Configure) UnmarshalJSON(data []byte) (err error) {
	type fields Configure
	decoded := struct {
		*fields
		Evaluation json.RawMessage `json:"evaluation"`
	}{fields: (*fields)(c)}
	if err = json.Unmarshal(data, &decoded); err == nil && decoded.Evaluation != nil {
		c.Evaluation, err = decodeEvaluation(decoded.Evaluation, func(document []byte) ([]byte, error) { return document, nil })
	}
	return err
}

// decodeEvaluation calls readJSON only for data that no evaluation in use came from.
func decodeEvaluation(data []byte, readJSON func(data []byte) ([]byte, error)) (*config.Evaluation, error) {
	digest := sha256.Sum256(data)
	decodedEvaluations.Lock()
	defer decodedEvaluations.Unlock()
	evaluation := decodedEvaluations.byDigest[digest].Value()
	if evaluation != nil {
		return evaluation, nil
	}
	document, err := readJSON(data)
	if err == nil {
		err = json.Unmarshal(document, &evaluation)
	}
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(decodedEvaluations.byDigest, func(_ [sha256.Size]byte, cached weak.Pointer[config.Evaluation]) bool { return cached.Value() == nil })
	decodedEvaluations.byDigest[digest] = weak.Make(evaluation)
	return evaluation, nil
}
