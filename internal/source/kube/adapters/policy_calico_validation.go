package adapters

import (
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"k8s.io/apimachinery/pkg/util/intstr"
	"k8s.io/apimachinery/pkg/util/validation"
	"k8s.io/utils/ptr"
)

// A write to Calico's custom resources bypasses the validation of its API. Felix, its agent, converts such a policy, drops the parts that
// it cannot parse, and discards the whole policy if the result is invalid. This file has those steps of Calico 3.32.

const (
	maxCalicoKeyBytes = 512
	// maxCalicoDepth bounds the nesting of parentheses.
	maxCalicoDepth = 1000
)

var (
	// calicoSelectorSyntax is the grammar of a selector that is not empty, apart from the balance of its parentheses. Only spaces and
	// tabs separate tokens, so the newline at the end of a block scalar of YAML is an error.
	calicoSelectorSyntax = func() *regexp.Regexp {
		const key, text = `[\w./-]+`, `(?:"[^"]*"|'[^']*')`
		term := `[ !(]*(?:has\( *` + key + ` *\)|(?:all|global)\( *\)|` + key + `(?: *[=!]=| +(?:contains|(?:starts|ends) *with)) *` + text + `|` +
			key + ` +(?:not *)?in *\{ *(?:` + text + ` *(?:, *` + text + ` *)*(?:, *)?)?\})[ )]*`
		return regexp.MustCompile(`^` + term + `(?:(?:&&|\|\|)` + term + `)*$`)
	}()
	calicoPortNumbers = regexp.MustCompile(`^(\d+)(?::(\d+))?$`)
	// calicoActions maps the lower case of each action to its usual spelling.
	calicoActions = map[string]string{"": "Allow", "allow": "Allow", "deny": "Deny", "log": "Log", "pass": "Pass", "next-tier": "Pass"}
	// calicoProtocols maps the lower case of each name of a protocol to its number.
	calicoProtocols = map[string]uint64{"icmp": 1, "tcp": 6, "udp": 17, "icmpv6": 58, "sctp": 132, "udplite": 136}
)

func isValidCalicoSelector(c *Context, expression string) bool {
	c.ChargeWork(len(expression) * 32)
	expression = strings.Trim(strings.ReplaceAll(expression, "\t", " "), " ")
	if expression == "" {
		return true
	}
	if !calicoSelectorSyntax.MatchString(expression) {
		return false
	}
	var depth, callDepth int
	var previous string
	for _, token := range calicoToken.FindAllString(expression, -1) {
		switch {
		case token == "(" && (previous == "has" || previous == "all" || previous == "global"):
			callDepth = 1
		case token == "(":
			depth++
		case token == ")":
			depth, callDepth = depth-1+callDepth, 0
		}
		if previous = token; depth < 0 || depth > maxCalicoDepth || len(token) > maxCalicoKeyBytes && token[0] != '"' && token[0] != '\'' {
			return false
		}
	}
	return depth == 0
}

// encloseCalicoSelector returns expression as Felix joins it with another one, if isJoined is set.
func encloseCalicoSelector(expression string, isJoined bool) string {
	if isJoined && expression != "" {
		return "(" + expression + ")"
	}
	return expression
}

func (p *calicoPolicy) isValid(c *Context) bool {
	spec := &p.Spec
	isUsed := func(expression string) bool { return expression != "" && isValidCalicoSelector(c, expression) }
	// Felix joins the selector first with that of the namespaces and then with that of the service accounts, and encloses it each time.
	selector := encloseCalicoSelector(spec.Selector, p.Namespace != "" || isUsed(spec.NamespaceSelector))
	return isValidCalicoSelector(c, encloseCalicoSelector(selector, isUsed(spec.ServiceAccountSelector))) &&
		(len(spec.PerformanceHints) == 0 || slices.Equal(spec.PerformanceHints, []string{"AssumeNeededOnEveryNode"})) &&
		areAllValid(slices.Concat(spec.Ingress, spec.Egress), func(rule calicoRule) bool { return rule.isValid(c, p.Namespace) })
}

func (r *calicoRule) isValid(c *Context, namespace string) bool {
	protocol := parseCalicoProtocol(r.Protocol)
	isValidPort := func(port intstr.IntOrString) bool {
		hasPorts := protocol == calicoProtocols["tcp"] || protocol == calicoProtocols["udp"] || protocol == calicoProtocols["sctp"]
		bounds := calicoPortNumbers.FindStringSubmatch(port.String())
		if bounds == nil {
			return (hasPorts || r.Protocol == nil) && len(validation.IsValidPortName(port.String())) == 0
		}
		first, err := strconv.ParseUint(bounds[1], 10, 16)
		last, lastErr := strconv.ParseUint(bounds[2], 10, 16)
		return hasPorts && err == nil && first > 0 && (bounds[2] == "" || lastErr == nil && first <= last)
	}
	return (r.Protocol == nil || protocol != 0) && (r.NotProtocol == nil || parseCalicoProtocol(r.NotProtocol) != 0) &&
		slices.Contains([]int{0, 4, 6}, r.IPVersion) && r.ICMP.isValid() && r.NotICMP.isValid() &&
		areAllValid(slices.Concat(r.Source.Ports, r.Source.NotPorts, r.Destination.Ports, r.Destination.NotPorts), isValidPort) &&
		r.Source.hasValidSelectors(c, namespace) && r.Destination.hasValidSelectors(c, namespace)
}

// parseCalicoProtocol returns 0 if protocol is nil or invalid.
func parseCalicoProtocol(protocol *intstr.IntOrString) uint64 {
	if number, err := strconv.ParseUint(protocol.String(), 10, 8); err == nil {
		return number
	}
	return calicoProtocols[strings.ToLower(protocol.String())]
}

func (i calicoICMP) isValid() bool {
	return uint(ptr.Deref(i.Type, 0)) < 255 && uint(ptr.Deref(i.Code, 0)) <= 255
}

func (e *calicoEntity) hasValidSelectors(c *Context, namespace string) bool {
	isJoined, expressions := namespace != "" || e.NamespaceSelector != "", []string{e.NotSelector, e.NamespaceSelector}
	if accounts := e.ServiceAccounts; accounts != nil {
		isJoined, expressions = isJoined || len(accounts.Names) > 0 || accounts.Selector != "", append(expressions, accounts.Selector)
	}
	// Felix checks the selector both as it is and enclosed. The two differ only if it is blank or starts by closing a parenthesis.
	return (!isJoined || e.Selector == "" || strings.Trim(e.Selector, " \t") != "") &&
		areAllValid(append(expressions, e.Selector), func(expression string) bool { return isValidCalicoSelector(c, expression) })
}

// normalizeSpec gives each field of a valid policy its usual spelling, and removes those that Felix ignores.
func (p *calicoPolicy) normalizeSpec(c *Context) {
	spec := &p.Spec
	if p.Namespace != "" {
		spec.NamespaceSelector, spec.DoNotTrack, spec.PreDNAT = "", false, false
	}
	for _, expression := range []*string{&spec.NamespaceSelector, &spec.ServiceAccountSelector} {
		if !isValidCalicoSelector(c, *expression) {
			*expression = ""
		}
	}
	for index, name := range spec.Types {
		spec.Types[index] = map[string]string{"ingress": "Ingress", "egress": "Egress"}[strings.ToLower(name)]
	}
	for _, rules := range [...][]calicoRule{spec.Ingress, spec.Egress} {
		for index := range rules {
			rule := &rules[index]
			rule.Action = calicoActions[strings.ToLower(rule.Action)]
			for _, protocol := range []*intstr.IntOrString{rule.Protocol, rule.NotProtocol} {
				if protocol != nil {
					*protocol = intstr.FromString(strconv.FormatUint(parseCalicoProtocol(protocol), 10))
				}
			}
			rule.Source.normalizeAccounts(c)
			rule.Destination.normalizeAccounts(c)
		}
	}
}

// normalizeAccounts handles a name with a quote, which Felix puts into a selector as it is. If that cannot be parsed, Felix ignores the
// service accounts. Otherwise it can have any meaning.
func (e *calicoEntity) normalizeAccounts(c *Context) {
	if accounts := e.ServiceAccounts; accounts != nil && strings.Contains(strings.Join(accounts.Names, ""), "'") {
		if expression := "name in {'" + strings.Join(accounts.Names, "', '") + "'}"; isValidCalicoSelector(c, expression) {
			accounts.Names, accounts.Selector = nil, expression
		} else {
			e.ServiceAccounts = nil
		}
	}
}

// normalizeNets rewrites the addresses of r as blocks, and reports whether r applies to some IP family. Felix ignores an entry that it
// cannot parse, and applies a rule only to a family of which each of its lists has an entry, also in notNets.
func (r *calicoRule) normalizeNets(c *Context) (hasFamily bool) {
	families := slices.Clone(ipFamilies)
	lists := map[*[]string][]netip.Prefix{&r.Source.Nets: nil, &r.Source.NotNets: nil, &r.Destination.Nets: nil, &r.Destination.NotNets: nil}
	for list := range lists {
		c.ChargeWork(len(*list) * elementUnits)
		if lists[list] = parseCalicoNets(*list); len(lists[list]) > 0 {
			families = slices.DeleteFunc(families, func(family netip.Prefix) bool { return !slices.ContainsFunc(lists[list], family.Overlaps) })
		}
	}
	for _, entity := range []*calicoEntity{&r.Source, &r.Destination} {
		if len(lists[&entity.Nets]) == 0 && len(lists[&entity.NotNets]) > 0 {
			lists[&entity.Nets] = families
		}
	}
	for list, prefixes := range lists {
		*list = nil
		for _, prefix := range prefixes {
			if slices.ContainsFunc(families, prefix.Overlaps) {
				*list = append(*list, prefix.String())
			}
		}
	}
	return len(families) > 0
}

// parseCalicoNets takes an address without a prefix length as a block of that one address, and skips invalid values.
func parseCalicoNets(values []string) (prefixes []netip.Prefix) {
	for _, value := range values {
		if address, isAddress := netip.AddrFromSlice(net.ParseIP(value)); isAddress {
			prefixes = append(prefixes, netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen()))
		} else if _, network, err := net.ParseCIDR(value); err == nil {
			prefixes = append(prefixes, parseCIDRs(network.String())...)
		}
	}
	return prefixes
}
