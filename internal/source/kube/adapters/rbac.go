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
	// reachesNamespaceObjects creates or changes Namespace objects, and reaches nothing else.
	reachesNamespaceObjects
	// reachesTenants reaches namespaced objects or allows escalation.
	reachesTenants
)

// clusterRoleReaches maps the name of a ClusterRole to its reach.
var clusterRoleReaches = NewIndex[roleReach]("cluster role reaches")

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
			reach := reachesNothing
			for index := range role.Rules {
				reach = max(reach, computeRuleReach(c, &role.Rules[index]))
			}
			clusterRoleReaches.Publish(c, role.Name, reach)
			if slices.ContainsFunc(role.Rules, grantsCredentials) {
				credentialRoles.Publish(c, role.Name, struct{}{})
			}
		}),
	}})
}

func adaptRoleBinding(c *Context, binding *rbacv1.RoleBinding) {
	if body := newRoleBinding(binding, binding.RoleRef, binding.Subjects); body != nil {
		c.Emit(body)
		adaptSystemRoleBinding(c, binding, *body)
	}
}

func adaptClusterRoleBinding(c *Context, binding *rbacv1.ClusterRoleBinding) {
	body := newRoleBinding(binding, binding.RoleRef, binding.Subjects)
	if body == nil {
		return
	}
	if reach, _ := clusterRoleReaches.Get(c, binding.RoleRef.Name); reach == reachesTenants || reach == reachesNamespaceObjects && binding.Name != capsuleProvisioner {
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

func computeRuleReach(c *Context, rule *rbacv1.PolicyRule) roleReach {
	isWrite := slices.ContainsFunc(rule.Verbs, isWriteVerb)
	reach := reachesNothing
	for _, group := range rule.APIGroups {
		isCoreGroup := group == corev1.GroupName || group == rbacv1.APIGroupAll
		for _, name := range rule.Resources {
			plural, _, _ := strings.Cut(name, "/")
			switch {
			case containsResource(namespacedResources, group, plural), namespacedDefinitions.Has(c, plural+"."+group),
				isCoreGroup && slices.Contains(kubeletSubresources, name),
				isWrite && (containsResource(escalatingResources, group, plural) || containsResource(escalatingResources, group, name)):
				return reachesTenants
			case isWrite && isCoreGroup && plural == "namespaces":
				reach = reachesNamespaceObjects
			}
		}
	}
	return reach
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
