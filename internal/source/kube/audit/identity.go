package audit

import (
	"fmt"
	"slices"
	"strings"

	authenticationv1 "k8s.io/api/authentication/v1"
)

// Pattern assigns the names that it matches to a tenant.
type Pattern struct {
	// prefix is the whole name unless hasWildcard is set.
	prefix, suffix string
	hasWildcard    bool
	// tenant is empty if the text that the wildcard matches is the tenant.
	tenant string
}

// ParsePattern reads NAME=TENANT, where NAME may have one *, or a NAME whose * stands for the tenant.
func ParsePattern(text string) (Pattern, error) {
	var pattern Pattern
	name := text
	index := strings.LastIndex(text, "=")
	if index >= 0 {
		name = text[:index]
		pattern.tenant = text[index+1:]
	}
	pattern.prefix, pattern.suffix, pattern.hasWildcard = strings.Cut(name, "*")
	hasTenant := pattern.tenant != "" || index < 0 && pattern.hasWildcard
	if name == "" || !hasTenant || strings.Contains(pattern.suffix+pattern.tenant, "*") {
		return pattern, fmt.Errorf("%q is neither NAME=TENANT nor a name with one * in place of the tenant", text)
	}
	return pattern, nil
}

// findTenant returns "" if name does not match.
func (p Pattern) findTenant(name string) string {
	rest, hasPrefix := strings.CutPrefix(name, p.prefix)
	matched, hasSuffix := strings.CutSuffix(rest, p.suffix)
	switch {
	case !hasPrefix || !hasSuffix || !p.hasWildcard && matched != "":
		return ""
	case p.tenant != "":
		return p.tenant
	}
	return matched
}

// Identities assigns users to tenants. A user can belong to several.
type Identities struct {
	Users, Groups []Pattern
	// PlatformGroups lists the groups whose members belong to no tenant, whatever else matches.
	PlatformGroups []string
}

func (i *Identities) isPlatform(user *authenticationv1.UserInfo) bool {
	return slices.ContainsFunc(user.Groups, func(group string) bool { return slices.Contains(i.PlatformGroups, group) })
}

// listTenants returns the tenants that the patterns give user.
func (i *Identities) listTenants(user *authenticationv1.UserInfo) (tenants []string) {
	for _, pattern := range i.Users {
		tenants = append(tenants, pattern.findTenant(user.Username))
	}
	for _, pattern := range i.Groups {
		for _, group := range user.Groups {
			tenants = append(tenants, pattern.findTenant(group))
		}
	}
	return slices.DeleteFunc(tenants, func(tenant string) bool { return tenant == "" })
}
