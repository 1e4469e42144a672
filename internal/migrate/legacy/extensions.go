package legacy

import (
	"encoding/json"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/codec"
)

// The names of the extensions of the control log.
const (
	ExtensionIncidents = "incidents"
	ExtensionLeases    = "leases"
	ExtensionMoves     = "moves"
)

const (
	extensionFormatVersion = 1
	maxLeaseCount          = 16384
)

// Leases is the snapshot of ExtensionLeases. A command has the same form.
type Leases struct {
	Version int                  `json:"version"`
	Leases  map[string]api.Lease `json:"leases"`
}

// DecodeLeases returns an empty table if snapshot is empty.
func DecodeLeases(snapshot []byte) (*Leases, error) {
	decoded := &Leases{Version: extensionFormatVersion, Leases: map[string]api.Lease{}}
	return decoded, decodeExtension(snapshot, decoded, &decoded.Version)
}

// ApplyCommand ignores a payload that it cannot decode.
func (l *Leases) ApplyCommand(payload []byte) {
	command, err := DecodeLeases(payload)
	if err != nil {
		return
	}
	for name, request := range command.Leases {
		stored, isStored := l.Leases[name]
		if (isStored || len(l.Leases) < maxLeaseCount) && request.Generation == stored.Generation {
			request.Generation++
			l.Leases[name] = request
		}
	}
}

// Moves is the snapshot of ExtensionMoves. A command has the same form.
type Moves struct {
	Version int                 `json:"version"`
	Moves   map[string]api.Move `json:"moves"`
}

// DecodeMoves returns no moves if snapshot is empty.
func DecodeMoves(snapshot []byte) (*Moves, error) {
	decoded := &Moves{Version: extensionFormatVersion}
	err := decodeExtension(snapshot, decoded, &decoded.Version)
	if decoded.Moves == nil {
		decoded.Moves = map[string]api.Move{}
	}
	return decoded, err
}

// ApplyCommand ignores a payload that it cannot decode.
func (m *Moves) ApplyCommand(payload []byte) {
	command, err := DecodeMoves(payload)
	if err != nil {
		return
	}
	for name, move := range command.Moves {
		if stored := m.Moves[name]; move.Generation > stored.Generation || move.Generation == stored.Generation && move.Done && !stored.Done {
			m.Moves[name] = move
		}
	}
}

func decodeExtension(data []byte, value any, version *int) error {
	if len(data) == 0 {
		return nil
	}
	if err := json.Unmarshal(data, value); err != nil {
		return err
	}
	if *version != extensionFormatVersion {
		return codec.NewVersionError("extension", *version, extensionFormatVersion)
	}
	return nil
}
