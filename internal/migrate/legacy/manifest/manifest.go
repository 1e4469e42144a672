// Package manifest reads the checkpoint manifest of release 0.1.0.
package manifest

import (
	"encoding/json"
	"time"
)

// FormatVersion is the version in the header of such a manifest.
const FormatVersion = 1

// Manifest is the body that follows the header.
type Manifest struct {
	CreatedAt time.Time `json:"created_at"`
	// Positions is the JSON of replica.Positions.
	Positions json.RawMessage `json:"positions"`
	Volume    struct {
		ActionCount int64 `json:"action_count"`
		LogBytes    int64 `json:"log_bytes"`
	} `json:"volume"`
	Files []struct {
		Path     string `json:"path"`
		Size     int64  `json:"size"`
		Checksum uint64 `json:"checksum"`
	} `json:"files"`
}

// Decode decodes body.
func Decode(body []byte) (*Manifest, error) {
	decoded := new(Manifest)
	return decoded, json.Unmarshal(body, decoded)
}
