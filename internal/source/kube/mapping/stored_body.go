package mapping

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/to-harbor/plimsoll/action"
)

// keyHash stands for an action.Key. It is a cryptographic hash, because tenants choose names.
type keyHash [16]byte

func hashKey(key action.Key) keyHash {
	encoded := binary.AppendUvarint(append(make([]byte, 0, 128), byte(key.Kind)), uint64(len(key.Scope)))
	digest := sha256.Sum256(append(append(encoded, key.Scope...), key.Name...))
	return keyHash(digest[:])
}

// storedBody is a body in a quarter of its memory, and without pointers: its keyHash, its kind, its whole length, and an action
// in the binary encoding. Equal bodies have equal bytes. It is immutable.
type storedBody []byte

const (
	kindOffset   = len(keyHash{})
	lengthOffset = kindOffset + 1
	actionOffset = lengthOffset + 4
)

func (b storedBody) getKey() keyHash { return keyHash(b) }

func (b storedBody) getKind() action.Kind { return action.Kind(b[kindOffset]) }

// decode returns nil if b is nil.
func (b storedBody) decode() action.Body {
	if b == nil {
		return nil
	}
	actions, err := action.ParseBinary(b[actionOffset:])
	if err != nil {
		panic(fmt.Sprintf("mapping: decode a stored %s: %v", b.getKind(), err))
	}
	return actions[0].Body
}

// storedBodies is a concatenation of storedBody values.
type storedBodies []byte

// appendBody adds a valid body.
func (s storedBodies) appendBody(body action.Body) storedBodies {
	start, key := len(s), hashKey(action.GetKey(body))
	s = append(append(s, key[:]...), byte(body.Kind()), 0, 0, 0, 0)
	s = action.AppendBinary(s, &action.Action{Cluster: "c", Version: 1, Body: body})
	binary.LittleEndian.PutUint32(s[start+lengthOffset:], uint32(len(s)-start))
	return s
}

func (s storedBodies) iterateBodies(yield func(storedBody) bool) {
	for len(s) > 0 {
		length := binary.LittleEndian.Uint32(s[lengthOffset:])
		if !yield(storedBody(s[:length:length])) {
			return
		}
		s = s[length:]
	}
}

// findBody returns nil if no body has key.
func (s storedBodies) findBody(key keyHash) storedBody {
	for body := range s.iterateBodies {
		if body.getKey() == key {
			return body
		}
	}
	return nil
}
