package adapters

import (
	"maps"
	"slices"
	"strings"

	rbacv1 "k8s.io/api/rbac/v1"
	"k8s.io/apimachinery/pkg/util/sets"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// This file lists what a role permits, for the bindings that give it to a tenant. The ledger then alerts when such a role grows.

const (
	// maxPermissionBytes bounds the permissions of a role. One with more counts as allPermissions.
	maxPermissionBytes = 48 << 10
	allPermissions     = "* * * * *"
	// maxListingBindings bounds the RoleBindings of one namespace that state the permissions of one role, which each of its edits sends again.
	maxListingBindings = 4
)

// roleGrant is what a role permits.
type roleGrant struct {
	reach roleReach
	// permissions is an action.PutRoleBinding.Permissions with what has more than reachesNothing.
	permissions []string
	// isTruncated reports that they exceed maxPermissionBytes.
	isTruncated bool
	// unknownGroup is an API group with a resource that has reachesUnknown, or empty.
	unknownGroup string
}

var (
	// roleGrants has each ClusterRole under its name, and each Role in foreignBindings under "namespace/name".
	roleGrants = NewIndex[*roleGrant]("role grants")
	// foreignBindings maps "namespace/kind/name" of a role to the RoleBindings there that give it to another tenant.
	// listingBindings has the first maxListingBindings of each.
	foreignBindings = NewIndex[string]("foreign bindings of roles")
	listingBindings = NewIndex[struct{}]("bindings that list permissions")

	permissionEscaper = strings.NewReplacer("%", "%25", " ", "%20", ",", "%2C")
)

func init() {
	register(Adapter{Name: "the permissions of roles", Gate: feature.RolePermissions, PartialRules: []api.Rule{api.RuleForeignRoleBinding}, Handlers: []Handler{
		OnObject(commit.Roles, func(c *Context, role *rbacv1.Role) {
			if foreignBindings.Has(c, formatBoundRole(role.Namespace, "Role", role.Name)) {
				roleGrants.Publish(c, c.Subject, computeRoleGrant(c, role.Name, role.Rules))
			}
		}),
		OnIndexKey(foreignBindings, func(c *Context, _ string, bindings []string) {
			for _, binding := range bindings[:min(len(bindings), maxListingBindings)] {
				listingBindings.Publish(c, binding, struct{}{})
			}
		}),
	}})
}

func formatBoundRole(namespace, kind, name string) string { return FormatKey(namespace, kind+"/"+name) }

func computeRoleGrant(c *Context, roleName string, rules []rbacv1.PolicyRule) *roleGrant {
	grant, table := &roleGrant{}, permissionTable{verbs: map[string]sets.Set[string]{}}
	for index := range rules {
		rule := &rules[index]
		verbsByAccess := map[bool][]string{}
		for _, verb := range sets.List(sets.New(rule.Verbs...)) {
			verbsByAccess[isWriteVerb(verb)] = append(verbsByAccess[isWriteVerb(verb)], verb)
		}
		for _, group := range rule.APIGroups {
			if table.isFull() && grant.reach == reachesTenants {
				break
			}
			for _, resource := range rule.Resources {
				for _, isWrite := range []bool{false, true} {
					if len(verbsByAccess[isWrite]) == 0 {
						continue
					}
					c.ChargeWork(2*elementUnits + len(group) + len(resource))
					access := resourceAccess{roleName, group, resource, rule.ResourceNames, isWrite}
					reach := access.computeReach(c)
					grant.reach = max(grant.reach, reach)
					if reach == reachesUnknown {
						grant.unknownGroup = ShortenName(group)
					} else if reach != reachesNothing {
						table.addAccess(access, verbsByAccess[isWrite])
					}
				}
			}
		}
	}
	grant.permissions, grant.isTruncated = table.listPermissions(), table.isFull()
	c.chargeSize(min(table.byteCount, maxPermissionBytes))
	return grant
}

// permissionTable collects the verbs of each target.
type permissionTable struct {
	verbs     map[string]sets.Set[string]
	byteCount int
	// additionCount includes the repetitions, which take no bytes.
	additionCount int
}

func (t *permissionTable) isFull() bool {
	return t.byteCount > maxPermissionBytes || t.additionCount > maxPermissionBytes
}

func (t *permissionTable) addAccess(access resourceAccess, verbs []string) {
	plural, subresource, hasSubresource := strings.Cut(access.resource, "/")
	subresource = formatLiteralField(subresource)
	// "secrets/" and "secrets/-" grant nothing, so their field must differ from that of "secrets".
	if hasSubresource && subresource == "-" {
		subresource = "%2D"
	}
	if !hasSubresource && plural == rbacv1.ResourceAll {
		subresource = "*"
	}
	for index := range max(1, len(access.names)) {
		if t.isFull() {
			return
		}
		name := "*"
		if len(access.names) > 0 {
			name = formatLiteralField(access.names[index])
		}
		target := strings.Join([]string{formatPermissionField(access.group), formatPermissionField(plural), subresource, name}, " ")
		if t.verbs[target] == nil {
			t.verbs[target] = sets.New[string]()
			t.byteCount += len(target)
		}
		t.additionCount += len(verbs) + len(target)/action.MaxNameBytes
		for _, verb := range verbs {
			if field := formatPermissionField(verb); !t.verbs[target].Has(field) {
				t.verbs[target].Insert(field)
				t.byteCount += len(field) + 1
			}
		}
	}
}

func formatPermissionField(text string) string {
	if text == "" {
		return "-"
	}
	return permissionEscaper.Replace(ShortenName(text))
}

// formatLiteralField is formatPermissionField for a subresource or a name, where RBAC has no wildcard.
func formatLiteralField(text string) string {
	return strings.ReplaceAll(formatPermissionField(text), "*", "%2A")
}

func (t *permissionTable) listPermissions() (permissions []string) {
	if t.isFull() {
		return []string{allPermissions}
	}
	for _, target := range slices.Sorted(maps.Keys(t.verbs)) {
		permissions = append(permissions, ShortenName(strings.Join(sets.List(t.verbs[target]), ",")+" "+target))
	}
	return permissions
}

// namesAnotherTenant reports whether the subjects of body include a tenant that does not own its namespace.
func namesAnotherTenant(c *Context, body *action.PutRoleBinding) bool {
	var owner string
	if body.Namespace != "" {
		if owner = getOwner(c, body.Namespace); owner == "" {
			return false
		}
	}
	return body.AllNamespaces || slices.ContainsFunc(body.SubjectNamespaces, func(namespace string) bool {
		tenant := getOwner(c, namespace)
		return tenant != "" && tenant != owner
	})
}

// addPermissions sets the Permissions of body if it is a violation. role is of a binding in namespace.
func addPermissions(c *Context, body *action.PutRoleBinding, namespace string, role rbacv1.RoleRef) {
	if !c.Options.FeatureVersion.Has(feature.RolePermissions) || !namesAnotherTenant(c, body) {
		return
	}
	key, kind := role.Name, commit.ClusterRoles
	if role.Kind == "Role" {
		key, kind = FormatKey(namespace, role.Name), commit.Roles
	}
	if namespace != "" {
		if foreignBindings.Publish(c, formatBoundRole(namespace, role.Kind, role.Name), c.Subject); !listingBindings.Has(c, c.Subject) {
			return
		}
	}
	// The return of an unreadable kind would look like a wider role.
	if !c.State.IsReadable(kind) || !c.State.IsReadable(commit.Definitions) {
		return
	}
	body.Permissions = []string{action.NoPermissions}
	if grant, found := roleGrants.Get(c, key); found && len(grant.permissions) > 0 {
		body.Permissions = slices.Clone(grant.permissions)
		if grant.isTruncated {
			c.AddObjectGap("a further widening raises no alert for the role bindings whose role has too many permissions to list")
		}
	}
}
