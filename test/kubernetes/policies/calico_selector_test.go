package policies_test

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/labels"
)

// The selectors of the model of Calico, without the substring operators. The facts are from libcalico-go/lib/selector.

type predicate func(labels.Set) bool

var (
	selectorKey        = regexp.MustCompile(`^[\w./-]+`)
	selectorString     = regexp.MustCompile(`^(?:'[^']*'|"[^"]*")`)
	selectorOperator   = regexp.MustCompile(`^(?:==|!=|in|not[ \t]*in)`)
	errInvalidSelector = errors.New("invalid selector")
)

// selectorParser panics with errInvalidSelector.
type selectorParser struct{ keyPrefix, input string }

// parseSelector returns nil if selector is invalid. It puts keyPrefix before each key.
func parseSelector(keyPrefix, selector string) (parsed predicate) {
	if selector == "" {
		return func(labels.Set) bool { return true }
	}
	defer func() {
		if failure := recover(); failure != nil && failure != any(errInvalidSelector) {
			panic(failure)
		}
	}()
	p := &selectorParser{keyPrefix, selector}
	result := p.parseDisjunction()
	if strings.Trim(p.input, " \t") != "" {
		return nil
	}
	return result
}

func (p *selectorParser) skipToken(token string) (isNext bool) {
	p.input, isNext = strings.CutPrefix(strings.TrimLeft(p.input, " \t"), token)
	return isNext
}

func (p *selectorParser) requireToken(token string) {
	if !p.skipToken(token) {
		panic(errInvalidSelector)
	}
}

func (p *selectorParser) readToken(pattern *regexp.Regexp) string {
	token := pattern.FindString(strings.TrimLeft(p.input, " \t"))
	if token == "" {
		panic(errInvalidSelector)
	}
	p.requireToken(token)
	return strings.Trim(token, `'"`)
}

func (p *selectorParser) parseDisjunction() predicate {
	left := p.parseConjunction()
	if !p.skipToken("||") {
		return left
	}
	right := p.parseDisjunction()
	return func(set labels.Set) bool { return left(set) || right(set) }
}

func (p *selectorParser) parseConjunction() predicate {
	left := p.parseTerm()
	if !p.skipToken("&&") {
		return left
	}
	right := p.parseConjunction()
	return func(set labels.Set) bool { return left(set) && right(set) }
}

func (p *selectorParser) parseTerm() (term predicate) {
	switch {
	case p.skipToken("!"):
		operand := p.parseTerm()
		return func(set labels.Set) bool { return !operand(set) }
	case p.skipToken("("):
		term = p.parseDisjunction()
	case p.skipToken("all("), p.skipToken("global("):
		term = func(labels.Set) bool { return true }
	case p.skipToken("has("):
		key := p.keyPrefix + p.readToken(selectorKey)
		term = func(set labels.Set) bool { return set.Has(key) }
	default:
		return p.parseComparison()
	}
	p.requireToken(")")
	return term
}

func (p *selectorParser) parseComparison() predicate {
	key, operator := p.keyPrefix+p.readToken(selectorKey), p.readToken(selectorOperator)
	var values []string
	if strings.HasSuffix(operator, "=") {
		values = append(values, p.readToken(selectorString))
	} else {
		for p.requireToken("{"); !p.skipToken("}"); {
			if values = append(values, p.readToken(selectorString)); !p.skipToken(",") {
				p.requireToken("}")
				break
			}
		}
	}
	// A negation also matches an absent label.
	return func(set labels.Set) bool {
		return (set.Has(key) && slices.Contains(values, set[key])) == (operator == "==" || operator == "in")
	}
}
