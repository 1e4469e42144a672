package membership

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// Token proves that a term was granted. Any source may hold one, but only a cell can make one, so that no source can
// stop a cell with an invented term.
type Token struct {
	// FleetID is a digest of the key. A single cell has one too.
	FleetID   string
	Cell      string
	Term      uint64
	Signature string
}

// Sign returns the signature of fields under a.Key.
func (a Authority) Sign(fields ...string) string {
	signer := hmac.New(sha256.New, []byte(a.Key))
	fmt.Fprintf(signer, "%q", fields)
	return hex.EncodeToString(signer.Sum(nil)[:16])
}

// IsSigned reports whether signature is that of fields. Without a key, none is.
func (a Authority) IsSigned(signature string, fields ...string) bool {
	return a.Key != "" && hmac.Equal([]byte(signature), []byte(a.Sign(fields...)))
}

// IssueToken returns the token of term for cell.
func (a Authority) IssueToken(cell string, term uint64) Token {
	return Token{FleetID: a.Sign("fleet")[:16], Cell: cell, Term: term, Signature: a.Sign("term", cell, fmt.Sprint(term))}
}

// IsNewTerm reports whether token is authentic, and has a higher term than a knows for its cell.
func (a Authority) IsNewTerm(token Token) bool {
	return token.Term > a.Terms[token.Cell] && a.IsSigned(token.Signature, "term", token.Cell, fmt.Sprint(token.Term))
}

// String returns the value of api.HeaderGrant.
func (t Token) String() string {
	return fmt.Sprintf("%s:%d:%s:%s", t.FleetID, t.Term, t.Signature, t.Cell)
}

// ParseToken is the inverse of Token.String.
func ParseToken(text string) (_ Token, isValid bool) {
	fields := strings.SplitN(text, ":", 4)
	if len(fields) != 4 {
		return Token{}, false
	}
	term, err := strconv.ParseUint(fields[1], 10, 64)
	return Token{FleetID: fields[0], Term: term, Signature: fields[2], Cell: fields[3]}, err == nil
}

// Lineage identifies all instances of one cell.
type Lineage struct{ FleetID, Cell string }

// GetLineage returns that within which t.Term is comparable.
func (t Token) GetLineage() Lineage { return Lineage{t.FleetID, t.Cell} }

// HighestTokens is what a source remembers. It is not safe for concurrent use.
type HighestTokens map[Lineage]Token

// AcceptToken records token, and reports false if a later term of its lineage is known.
func (h HighestTokens) AcceptToken(token Token) bool {
	if token.Term < h[token.GetLineage()].Term {
		return false
	}
	h[token.GetLineage()] = token
	return true
}
