package adapters

import (
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/sets"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const (
	serviceAccountUserPrefix  = "system:serviceaccount:"
	serviceAccountGroupPrefix = "system:serviceaccounts:"
	// capsuleProvisioner is the ClusterRoleBinding through which tenant owners create namespaces. Capsule's webhook
	// restricts them to their own.
	capsuleProvisioner = "capsule-namespace-provisioner"
)

// roleReach is how far a ClusterRole reaches when it is bound cluster-wide.
type roleReach uint8

const (
	reachesNothing roleReach = iota
	// reachesUnknown has a resource whose scope no object shows.
	reachesUnknown
	// reachesPublishedObjects reaches only namespaced resources that software opens to every user.
	reachesPublishedObjects
	// reachesNamespaceObjects creates or changes Namespace objects, and reaches nothing else.
	reachesNamespaceObjects
	// reachesTenants reaches namespaced objects or allows escalation.
	reachesTenants
)

// namespacedResources lists the built-in namespaced resources of each API group. localsubjectaccessreviews is left out,
// because it reveals no more than subjectaccessreviews.
var namespacedResources = map[string][]string{
	"": {
		"bindings", "configmaps", "endpoints", "events", "limitranges", "persistentvolumeclaims", "pods", "podtemplates",
		"replicationcontrollers", "resourcequotas", "secrets", "serviceaccounts", "services",
	},
	"apps":                      {"controllerrevisions", "daemonsets", "deployments", "replicasets", "statefulsets"},
	"autoscaling":               {"horizontalpodautoscalers"},
	"batch":                     {"cronjobs", "jobs"},
	"certificates.k8s.io":       {"podcertificaterequests"},
	"coordination.k8s.io":       {"leasecandidates", "leases"},
	"discovery.k8s.io":          {"endpointslices"},
	"events.k8s.io":             {"events"},
	"metrics.k8s.io":            {"pods"},
	"networking.k8s.io":         {"ingresses", "networkpolicies"},
	"policy":                    {"poddisruptionbudgets"},
	"rbac.authorization.k8s.io": {"rolebindings", "roles"},
	"resource.k8s.io":           {"resourceclaims", "resourceclaimtemplates"},
	"scheduling.k8s.io":         {"podgroups", "workloads"},
	"storage.k8s.io":            {"csistoragecapacities"},
}

// escalatingResources lists the cluster-scoped resources on which any verb but a read leads to other tenants' objects.
var escalatingResources = map[string][]string{
	"": {"groups", "nodes", "persistentvolumes", "users"},
	"admissionregistration.k8s.io": {
		"mutatingadmissionpolicies", "mutatingadmissionpolicybindings", "mutatingwebhookconfigurations",
		"validatingadmissionpolicies", "validatingadmissionpolicybindings", "validatingwebhookconfigurations",
	},
	"apiextensions.k8s.io":      {"customresourcedefinitions"},
	"apiregistration.k8s.io":    {"apiservices"},
	"authentication.k8s.io":     {"groups", "uids", "userextras", "users"},
	"capsule.clastix.io":        {"tenants"},
	"certificates.k8s.io":       {"certificatesigningrequests/approval", "signers"},
	"rbac.authorization.k8s.io": {"clusterrolebindings", "clusterroles"},
	"resource.k8s.io":           {"deviceclasses", "resourceslices"},
	"storage.k8s.io":            {"csidrivers", "volumeattachments"},
}

// kubeletSubresources reach the containers or the logs of every pod on a node, even with a read.
var kubeletSubresources = []string{"nodes/proxy", "nodes/log", "nodes/pods", "nodes/checkpoint", "*/proxy", "*/log"}

func init() {
	register(Adapter{Name: "role bindings", Rules: []api.Rule{api.RuleForeignRoleBinding}, Handlers: []Handler{OnObject(commit.RoleBindings, adaptRoleBinding)}})
	register(Adapter{Name: "cluster role bindings", Rules: []api.Rule{api.RuleClusterRoleBinding}, Handlers: []Handler{
		OnObject(commit.ClusterRoleBindings, adaptClusterRoleBinding),
		OnObject(commit.ClusterRoles, func(c *Context, role *rbacv1.ClusterRole) {
			roleGrants.Publish(c, role.Name, computeRoleGrant(c, role.Name, role.Rules))
			if slices.ContainsFunc(role.Rules, grantsCredentials) {
				credentialRoles.Publish(c, role.Name, struct{}{})
			}
		}),
	}})
}

func adaptRoleBinding(c *Context, binding *rbacv1.RoleBinding) {
	if body := newRoleBinding(binding, binding.RoleRef, binding.Subjects); body != nil {
		addPermissions(c, body, binding.Namespace, binding.RoleRef)
		c.Emit(body)
		adaptSystemRoleBinding(c, binding, *body)
	}
}

func adaptClusterRoleBinding(c *Context, binding *rbacv1.ClusterRoleBinding) {
	body := newRoleBinding(binding, binding.RoleRef, binding.Subjects)
	if body == nil {
		return
	}
	grant, found := roleGrants.Get(c, binding.RoleRef.Name)
	if !found {
		return
	}
	if grant.unknownGroup != "" && namesAnotherTenant(c, body) {
		c.AddExampleGap("cluster-role-binding does not know the scope of a resource without a definition, which an aggregated API (APIService) may serve", binding.Name+" ("+grant.unknownGroup+")")
	}
	switch {
	case grant.reach == reachesPublishedObjects && body.AllNamespaces:
		c.AddObjectGap("cluster-role-binding takes it that no tenant's objects are among those that these bindings publish to every user")
	case grant.reach >= reachesPublishedObjects && (grant.reach != reachesNamespaceObjects || binding.Name != capsuleProvisioner):
		addPermissions(c, body, "", binding.RoleRef)
		c.Emit(body)
	}
}

// newRoleBinding returns nil if subjects name no service account outside the binding's own namespace.
func newRoleBinding(binding metav1.Object, role rbacv1.RoleRef, subjects []rbacv1.Subject) *action.PutRoleBinding {
	body := &action.PutRoleBinding{Namespace: binding.GetNamespace(), Name: ShortenName(binding.GetName()), Role: ShortenName(role.Kind + "/" + role.Name)}
	namespaces := sets.New[string]()
	for _, subject := range subjects {
		var namespace string
		switch {
		case subject.Kind == rbacv1.ServiceAccountKind:
			namespace = subject.Namespace
		case subject.Kind == rbacv1.UserKind && strings.HasPrefix(subject.Name, serviceAccountUserPrefix):
			namespace, _, _ = strings.Cut(strings.TrimPrefix(subject.Name, serviceAccountUserPrefix), ":")
		case subject.Kind != rbacv1.GroupKind:
		case strings.HasPrefix(subject.Name, serviceAccountGroupPrefix):
			namespace = strings.TrimPrefix(subject.Name, serviceAccountGroupPrefix)
		case subject.Name == "system:serviceaccounts" || subject.Name == "system:authenticated":
			body.AllNamespaces = true
		}
		if namespace != "" && namespace != body.Namespace {
			namespaces.Insert(ShortenName(namespace))
		}
	}
	if namespaces.Len() == 0 && !body.AllNamespaces {
		return nil
	}
	body.SubjectNamespaces = sets.List(namespaces)
	return body
}

func isWriteVerb(verb string) bool { return verb != "get" && verb != "list" && verb != "watch" }

// computeResourceReach knows the built-in resources and those with a definition. name may have a subresource.
func computeResourceReach(c *Context, group, name string, isWrite bool) roleReach {
	isCoreGroup := group == corev1.GroupName || group == rbacv1.APIGroupAll
	plural, _, _ := strings.Cut(name, "/")
	switch {
	case containsResource(namespacedResources, group, plural), namespacedDefinitions.Has(c, plural+"."+group),
		isCoreGroup && slices.Contains(kubeletSubresources, name),
		isWrite && (containsResource(escalatingResources, group, plural) || containsResource(escalatingResources, group, name)):
		return reachesTenants
	case isWrite && isCoreGroup && plural == "namespaces":
		return reachesNamespaceObjects
	default:
		return reachesNothing
	}
}

// containsResource reports whether resources has one that group and plural match, either of which may be "*".
func containsResource(resources map[string][]string, group, plural string) bool {
	for listedGroup, plurals := range resources {
		if (group == listedGroup || group == rbacv1.APIGroupAll) && (plural == rbacv1.ResourceAll || slices.Contains(plurals, plural)) {
			return true
		}
	}
	return false
}
