package adapters

import (
	"regexp"
	"slices"
	"strings"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/reachability"
)

// maxCalicoTokens bounds the depth of the parser's recursion.
const maxCalicoTokens = 4096

// calicoToken matches a quoted string, an operator of two characters, a word, or any other character but a space.
var calicoToken = regexp.MustCompile(`"[^"]*"|'[^']*'|&&|\|\||==|!=|[\w./-]+|\S`)

// calicoParser compiles Calico's selector language. || binds less tightly than &&, and that less than !.
type calicoParser struct {
	meter reachability.Meter
	// acceptsJoinedWords lets an operator of two words be one token, such as notin.
	acceptsJoinedWords bool
	// global is the match of global().
	global     reachability.Match
	tokens     []string
	matchLabel labelMatcher
	isInvalid  bool
}

// matchCalicoGlobal matches global() anywhere but in the namespaceSelector of a rule. Only there does Calico replace it by the
// endpoints without a namespace.
func matchCalicoGlobal(c *Context) reachability.Match {
	if hasEnforcedPolicies(c) {
		return reachability.Everything
	}
	return reachability.Match{}
}

func parseCalicoNamespaceSelector(c *Context, expression string, scope reachability.Scope, global reachability.Match) reachability.Match {
	return parseCalicoSelector(c, expression, global, func(key string, operator action.Operator, values ...string) reachability.Match {
		if key == "projectcalico.org/name" {
			return matchNamespaceName(scope, operator, values)
		}
		return reachability.MatchLabel(scope, key, operator, values...)
	})
}

func parseCalicoPodSelector(c *Context, expression string, namespaceScope, podScope reachability.Scope) reachability.Match {
	return parseCalicoSelector(c, expression, matchCalicoGlobal(c), func(key string, operator action.Operator, values ...string) reachability.Match {
		// A pod inherits the labels of its namespace and of its service account under these prefixes.
		namespaceLabel, isNamespaceLabel := strings.CutPrefix(key, "pcns.")
		switch {
		case key == "projectcalico.org/namespace", key == "pcns.projectcalico.org/name":
			return matchNamespaceName(namespaceScope, operator, values)
		case isNamespaceLabel:
			return reachability.MatchLabel(namespaceScope, namespaceLabel, operator, values...)
		case strings.HasPrefix(key, "pcsa."):
			return reachability.Unknown
		case key == "projectcalico.org/serviceaccount":
			return reachability.MatchLabel(podScope, calicoServiceAccountLabel, operator, values...)
		case key == "projectcalico.org/orchestrator":
			return reachability.MatchLabel(podScope, key, operator, values...).Bind(c, podScope, map[string]string{key: "k8s"})
		default:
			return reachability.MatchLabel(podScope, key, operator, values...)
		}
	})
}

// parseCalicoSelector returns reachability.Unknown if expression is invalid. An empty one matches everything.
func parseCalicoSelector(c *Context, expression string, global reachability.Match, matchLabel labelMatcher) reachability.Match {
	c.ChargeWork(len(expression) * 8)
	parser := calicoParser{
		meter: c, acceptsJoinedWords: hasEnforcedPolicies(c), global: global, tokens: calicoToken.FindAllString(expression, maxCalicoTokens+1), matchLabel: matchLabel,
	}
	if len(parser.tokens) == 0 {
		return reachability.Everything
	}
	if len(parser.tokens) <= maxCalicoTokens {
		if match := parser.parseUnion(); !parser.isInvalid && len(parser.tokens) == 0 {
			return match
		}
	}
	return reachability.Unknown
}

// acceptTokens consumes expected if the next tokens equal it.
func (p *calicoParser) acceptTokens(expected ...string) bool {
	isNext := len(p.tokens) >= len(expected) && slices.Equal(p.tokens[:len(expected)], expected)
	if isNext {
		p.tokens = p.tokens[len(expected):]
	}
	return isNext
}

func (p *calicoParser) acceptWords(first, second string) bool {
	return p.acceptTokens(first, second) || p.acceptsJoinedWords && p.acceptTokens(first+second)
}

func (p *calicoParser) requireToken(expected string) {
	p.isInvalid = !p.acceptTokens(expected) || p.isInvalid
}

func (p *calicoParser) readToken() (token string) {
	if len(p.tokens) == 0 {
		p.isInvalid = true
		return ""
	}
	token, p.tokens = p.tokens[0], p.tokens[1:]
	return token
}

func (p *calicoParser) readString() string {
	token := p.readToken()
	if len(token) < 2 || token[0] != '"' && token[0] != '\'' {
		p.isInvalid = true
		return ""
	}
	return token[1 : len(token)-1]
}

func (p *calicoParser) readSet() (values []string) {
	p.requireToken("{")
	for !p.isInvalid && !p.acceptTokens("}") {
		values = append(values, p.readString())
		p.acceptTokens(",")
	}
	return values
}

func (p *calicoParser) parseUnion() reachability.Match {
	match := p.parseIntersection()
	for p.acceptTokens("||") {
		match = match.Or(p.meter, p.parseIntersection())
	}
	return match
}

func (p *calicoParser) parseIntersection() reachability.Match {
	match := p.parseTerm()
	for p.acceptTokens("&&") {
		match = match.And(p.meter, p.parseTerm())
	}
	return match
}

func (p *calicoParser) parseTerm() reachability.Match {
	switch {
	case p.acceptTokens("!"):
		return p.parseTerm().Not(p.meter)
	case p.acceptTokens("("):
		defer p.requireToken(")")
		return p.parseUnion()
	case p.acceptTokens("all", "(", ")"):
		return reachability.Everything
	case p.acceptTokens("global", "(", ")"):
		return p.global
	case p.acceptTokens("has", "("):
		defer p.requireToken(")")
		return p.matchLabel(p.readToken(), action.OperatorExists)
	}
	switch key := p.readToken(); {
	case p.acceptTokens("=="):
		return p.matchLabel(key, action.OperatorIn, p.readString())
	case p.acceptTokens("!="):
		return p.matchLabel(key, action.OperatorNotIn, p.readString())
	case p.acceptTokens("in"):
		return p.matchLabel(key, action.OperatorIn, p.readSet()...)
	case p.acceptWords("not", "in"):
		return p.matchLabel(key, action.OperatorNotIn, p.readSet()...)
	case p.acceptTokens("contains"), p.acceptWords("starts", "with"), p.acceptWords("ends", "with"):
		// A value contains itself. No constraint states which other values do.
		return p.matchLabel(key, action.OperatorIn, p.readString()).Or(p.meter, p.matchLabel(key, action.OperatorExists).And(p.meter, reachability.Unknown))
	default:
		p.isInvalid = true
		return reachability.Unknown
	}
}
