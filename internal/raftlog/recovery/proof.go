package recovery

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// ProofBytes is the size of an encoded Proof.
const ProofBytes = 28

const proofMagic = "PLP\x01"

// Proof says how much one incarnation had synced during one boot. It is stored off the data disk before each vote or
// acknowledgement leaves the node, so it can show that a process restart lost none of them.
type Proof struct {
	BootID      string
	Incarnation uint64
	RecordCount uint64
}

// Encode returns the stored form, which has BootID only in its checksum.
func (p Proof) Encode() []byte {
	encoded := binary.LittleEndian.AppendUint64([]byte(proofMagic), p.RecordCount)
	encoded = binary.LittleEndian.AppendUint64(encoded, p.Incarnation)
	return binary.LittleEndian.AppendUint64(encoded, xxh3.HashSeed(encoded, xxh3.HashString(p.BootID)))
}

// IsDiskCurrent reports whether stored is a proof of the same boot and incarnation as disk, with no more records.
func IsDiskCurrent(stored []byte, disk Proof) bool {
	proof, isValid := decodeProof(stored, disk.BootID)
	return isValid && proof.Incarnation == disk.Incarnation && proof.RecordCount <= disk.RecordCount
}

// IsDiskRolledBack reports whether stored is a proof of the same boot as disk, with more records.
func IsDiskRolledBack(stored []byte, disk Proof) bool {
	proof, isValid := decodeProof(stored, disk.BootID)
	return isValid && proof.RecordCount > disk.RecordCount
}

func decodeProof(stored []byte, bootID string) (proof Proof, isValid bool) {
	if len(stored) != ProofBytes {
		return Proof{}, false
	}
	fields := stored[len(proofMagic):]
	proof = Proof{BootID: bootID, RecordCount: binary.LittleEndian.Uint64(fields), Incarnation: binary.LittleEndian.Uint64(fields[8:])}
	return proof, bytes.Equal(stored, proof.Encode())
}
