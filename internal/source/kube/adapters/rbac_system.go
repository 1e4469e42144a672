package adapters

import (
	"slices"
	"strings"

	rbacv1 "k8s.io/api/rbac/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// The service accounts of a system namespace control the cluster. So a RoleBinding that leads to their credentials is stated as
// a cluster-wide one. Other bindings there are routine, such as for the API server's authentication settings.

// credentialRoles has each role with a rule for which grantsCredentials is true: a ClusterRole under its name, and a Role of a
// system namespace under "namespace/name".
var credentialRoles = NewIndex[struct{}]("roles that reach credentials")

// credentialResources lists the resources on which any verb but a read yields a service account of their namespace.
var credentialResources = map[string][]string{
	"":                          {"pods", "replicationcontrollers", "secrets", "serviceaccounts"},
	"apps":                      {"daemonsets", "deployments", "replicasets", "statefulsets"},
	"batch":                     {"cronjobs", "jobs"},
	"rbac.authorization.k8s.io": {"rolebindings", "roles"},
}

var credentialSubresources = []string{"attach", "ephemeralcontainers", "exec", "token"}

func init() {
	register(Adapter{Name: "roles of system namespaces", Gate: feature.SystemRoleBindings, PartialRules: []api.Rule{api.RuleClusterRoleBinding}, Handlers: []Handler{
		OnObject(commit.Roles, func(c *Context, role *rbacv1.Role) {
			if slices.Contains(c.Options.SystemNamespaces, role.Namespace) && slices.ContainsFunc(role.Rules, grantsCredentials) {
				credentialRoles.Publish(c, FormatKey(role.Namespace, role.Name), struct{}{})
			}
		}),
	}})
}

func grantsCredentials(rule rbacv1.PolicyRule) bool {
	isWrite := slices.ContainsFunc(rule.Verbs, isWriteVerb)
	readable := map[string][]string{"": {"secrets"}}
	for _, group := range rule.APIGroups {
		for _, name := range rule.Resources {
			plural, subresource, _ := strings.Cut(name, "/")
			if containsResource(readable, group, name) ||
				containsResource(credentialResources, group, plural) && (isWrite && subresource == "" || slices.Contains(credentialSubresources, subresource)) {
				return true
			}
		}
	}
	return false
}

// adaptSystemRoleBinding takes the body of binding.
func adaptSystemRoleBinding(c *Context, binding *rbacv1.RoleBinding, body action.PutRoleBinding) {
	role := binding.RoleRef.Name
	if binding.RoleRef.Kind == "Role" {
		role = FormatKey(binding.Namespace, role)
	}
	if c.Options.FeatureVersion.Has(feature.SystemRoleBindings) && slices.Contains(c.Options.SystemNamespaces, binding.Namespace) && credentialRoles.Has(c, role) {
		// The name of a ClusterRoleBinding has no slash.
		body.Namespace, body.Name = "", ShortenName(FormatKey(binding.Namespace, binding.Name))
		addPermissions(c, &body, binding.Namespace, binding.RoleRef)
		c.Emit(&body)
	}
}
