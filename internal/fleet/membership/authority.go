package membership

import (
	"cmp"
	"maps"
	"time"
)

// FirstTerm is that of a single cell which has neither grown nor lost data.
const FirstTerm = 1

// Grant is the authority of one instance.
type Grant struct {
	// Cell is empty outside a fleet.
	Cell string `json:"cell,omitempty"`
	Instance
	Term uint64 `json:"term"`
	// IsSingleNode is set if the cell had one member. A copy of that disk can serve alone, so growth takes a new term.
	IsSingleNode bool `json:"is_single_node,omitempty"`
}

// Authority is the replicated state of a cell. Its map is replaced, never modified.
type Authority struct {
	// Key signs tokens. The cells of a fleet have that of the directory, and a backup has that of its cell. Only terms
	// under one key are comparable.
	Key string `json:"key,omitempty"`
	// Grant is the newest grant of this control log. After a restore it is that of the backup.
	Grant Grant `json:"grant,omitzero"`
	// Terms holds the highest known term of each cell, by name.
	Terms map[string]uint64 `json:"terms,omitempty"`
	// FormerToken is set once the cell has joined a fleet. It supersedes the instances from before, whose terms belong to
	// the cell without a name, and possibly to another key.
	FormerToken string `json:"former_token,omitempty"`
}

// Change is a command for an Authority. A repeated or late one has no effect.
type Change struct {
	// Key replaces ReplacedKey, with the grant and the terms under that. The other fields apply only under Key.
	Key         string `json:"key"`
	ReplacedKey string `json:"replaced_key,omitempty"`
	// Each of Terms replaces a lower one.
	Terms map[string]uint64 `json:"terms,omitempty"`
	// Grant, unless it is zero, replaces the one with ReplacedTerm.
	Grant        Grant  `json:"grant,omitzero"`
	ReplacedTerm uint64 `json:"replaced_term,omitempty"`
	// FormerToken takes effect together with a new key or with Grant.
	FormerToken string `json:"former_token,omitempty"`
}

// IsSuperseded reports whether the cell of a.Grant has a later term.
func (a Authority) IsSuperseded() bool { return a.Terms[a.Grant.Cell] > a.Grant.Term }

// ApplyChange returns the authority after change.
func (a Authority) ApplyChange(change Change) Authority {
	if a.Key != change.Key && a.Key == change.ReplacedKey {
		a = Authority{Key: change.Key, FormerToken: cmp.Or(change.FormerToken, a.FormerToken)}
	}
	if a.Key != change.Key {
		return a
	}
	terms := map[string]uint64{}
	maps.Copy(terms, a.Terms)
	a.Terms = terms
	for cell, term := range change.Terms {
		terms[cell] = max(terms[cell], term)
	}
	// A growth that was proposed just before the instance learned of its successor must not outbid that.
	isRevival := change.Grant.Instance == a.Grant.Instance && a.IsSuperseded()
	if grant := change.Grant; grant.Term > terms[grant.Cell] && a.Grant.Term == change.ReplacedTerm && !isRevival {
		a.Grant, terms[grant.Cell] = grant, grant.Term
		a.FormerToken = cmp.Or(change.FormerToken, a.FormerToken)
	}
	// So the token stops no cell without a name that is restored from a later backup.
	if former, _ := ParseToken(a.FormerToken); a.IsNewTerm(former) {
		terms[former.Cell] = former.Term
	}
	return a
}

// IssueFormerToken returns the Change.FormerToken of a cell that joins a fleet now, or "" unless a.Grant is from outside one.
func (a Authority) IssueFormerToken(now time.Time) string {
	if a.Grant.Term == 0 || a.Grant.Cell != "" {
		return ""
	}
	return a.IssueToken("", a.selectNextTerm("", now)).String()
}

// selectNextTerm uses the time, because two restores of one backup know the same terms.
func (a Authority) selectNextTerm(cell string, now time.Time) uint64 {
	return max(a.Terms[cell]+1, uint64(max(0, now.UnixMilli())))
}

// BuildMerge returns the change that adds the higher ones of terms, which are under key. isNeeded is false if there is none.
func (a Authority) BuildMerge(key string, terms map[string]uint64) (change Change, isNeeded bool) {
	change = Change{Key: key, ReplacedKey: key, Terms: maps.Clone(terms)}
	maps.DeleteFunc(change.Terms, func(cell string, term uint64) bool { return term <= a.Terms[cell] })
	return change, key != "" && key == a.Key && len(change.Terms) > 0
}

// BuildGrant returns the change that gives expected a term, which it ignores in expected. isNeeded is false if a has that grant.
func (a Authority) BuildGrant(expected Grant, now time.Time) (change Change, isNeeded bool) {
	hasGrown := a.Grant.IsSingleNode && !expected.IsSingleNode
	if a.Grant.Term > 0 && a.Grant.Instance == expected.Instance && a.Grant.Cell == expected.Cell && !hasGrown {
		return Change{}, false
	}
	expected.Term = a.selectNextTerm(expected.Cell, now)
	if expected.Cell == "" && expected.DataLossID == 0 && len(a.Terms) == 0 {
		expected.Term = FirstTerm
	}
	return Change{Key: a.Key, Grant: expected, ReplacedTerm: a.Grant.Term}, true
}
