package client

import (
	"errors"
	"sync"

	"github.com/to-harbor/plimsoll/internal/fleet/membership"
)

var errEarlierTerm = errors.New("the server is a trial restore, or an instance of its cell that a later one has replaced")

// grantTracker keeps a client from returning to an earlier instance of a cell. The zero value knows none.
type grantTracker struct {
	mutex   sync.Mutex
	highest membership.HighestTokens
	// lineages holds that of the last token of each server. lastLineage stands in for a server that has sent none.
	lineages    map[string]membership.Lineage
	lastLineage membership.Lineage
}

// RecordGrant makes the client send token, a value of api.HeaderGrant, as if a reply had carried it. It ignores an invalid one.
func (c *Client) RecordGrant(token string) { _ = c.grants.checkToken("", token) }

// checkToken records text, which server has sent, and fails if a later term of that cell is known. text is empty in the
// reply of a cell without a grant.
func (g *grantTracker) checkToken(server, text string) error {
	token, isValid := membership.ParseToken(text)
	if !isValid {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.highest == nil {
		g.highest, g.lineages = membership.HighestTokens{}, map[string]membership.Lineage{}
	}
	g.lineages[server], g.lastLineage = token.GetLineage(), token.GetLineage()
	if !g.highest.AcceptToken(token) {
		return errEarlierTerm
	}
	return nil
}

// isOutdated reports whether a later term than that of token is known. A stream calls it for each batch.
func (g *grantTracker) isOutdated(token membership.Token) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return token.Term < g.highest[token.GetLineage()].Term
}

// findToken returns the header for a request to server, or "".
func (g *grantTracker) findToken(server string) string {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	lineage, isKnown := g.lineages[server]
	if !isKnown {
		lineage = g.lastLineage
	}
	if token := g.highest[lineage]; token.Term > membership.FirstTerm {
		return token.String()
	}
	return ""
}
