package commit

import (
	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	networkingv1 "k8s.io/api/networking/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	resourcev1 "k8s.io/api/resource/v1"
	schedulingv1 "k8s.io/api/scheduling/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime/schema"
)

// Kind describes one Kubernetes resource that the agent follows. Built-in kinds compare by pointer.
type Kind struct {
	Resource   schema.GroupVersionResource
	Namespaced bool
	// StorageName is the path element of the resource's keys in etcd.
	StorageName string
	// NewObject returns an empty object of the kind.
	NewObject func() Object
	// MinimumMinorVersion, unless it is 0, is the first Kubernetes version that has the kind. An earlier one has no gap for it.
	MinimumMinorVersion int
	// IsCustom reports that a CustomResourceDefinition defines the kind, so that a cluster may lack it.
	IsCustom bool
	// Versions lists the versions of a custom kind that its adapters can read. Empty means any.
	Versions []string
	// Defaults are those of the definition from which a custom kind was resolved.
	Defaults Defaults
}

// NewCustomKind describes a custom resource. Its objects are *unstructured.Unstructured, in any of versions: etcd
// holds each object in the version in which it was last written. Definition.ResolveKind supplies the version and the scope.
func NewCustomKind(group, plural string, versions ...string) *Kind {
	return &Kind{
		Resource: schema.GroupVersionResource{Group: group, Resource: plural}, StorageName: group + "/" + plural,
		NewObject: newUnstructured, IsCustom: true, Versions: versions,
	}
}

func newUnstructured() Object { return &unstructured.Unstructured{} }

// The built-in kinds. The agent follows those that an adapter reads.
var (
	Namespaces = &Kind{
		Resource: corev1.SchemeGroupVersion.WithResource("namespaces"), StorageName: "namespaces",
		NewObject: func() Object { return &corev1.Namespace{} },
	}
	Nodes = &Kind{
		Resource: corev1.SchemeGroupVersion.WithResource("nodes"), StorageName: "minions",
		NewObject: func() Object { return &corev1.Node{} },
	}
	Pods = &Kind{
		Resource: corev1.SchemeGroupVersion.WithResource("pods"), StorageName: "pods", Namespaced: true,
		NewObject: func() Object { return &corev1.Pod{} },
	}
	ResourceQuotas = &Kind{
		Resource: corev1.SchemeGroupVersion.WithResource("resourcequotas"), StorageName: "resourcequotas", Namespaced: true,
		NewObject: func() Object { return &corev1.ResourceQuota{} },
	}
	NetworkPolicies = &Kind{
		Resource: networkingv1.SchemeGroupVersion.WithResource("networkpolicies"), StorageName: "networkpolicies", Namespaced: true,
		NewObject: func() Object { return &networkingv1.NetworkPolicy{} },
	}
	ResourceSlices = &Kind{
		Resource: resourcev1.SchemeGroupVersion.WithResource("resourceslices"), StorageName: "resourceslices",
		NewObject: func() Object { return &resourcev1.ResourceSlice{} },
	}
	ResourceClaims = &Kind{
		Resource: resourcev1.SchemeGroupVersion.WithResource("resourceclaims"), StorageName: "resourceclaims", Namespaced: true,
		NewObject: func() Object { return &resourcev1.ResourceClaim{} },
	}
	DeviceClasses = &Kind{
		Resource: resourcev1.SchemeGroupVersion.WithResource("deviceclasses"), StorageName: "deviceclasses",
		NewObject: func() Object { return &resourcev1.DeviceClass{} },
	}
	PersistentVolumes = &Kind{
		Resource: corev1.SchemeGroupVersion.WithResource("persistentvolumes"), StorageName: "persistentvolumes",
		NewObject: func() Object { return &corev1.PersistentVolume{} },
	}
	PersistentVolumeClaims = &Kind{
		Resource: corev1.SchemeGroupVersion.WithResource("persistentvolumeclaims"), StorageName: "persistentvolumeclaims", Namespaced: true,
		NewObject: func() Object { return &corev1.PersistentVolumeClaim{} },
	}
	PriorityClasses = &Kind{
		Resource: schedulingv1.SchemeGroupVersion.WithResource("priorityclasses"), StorageName: "priorityclasses",
		NewObject: func() Object { return &schedulingv1.PriorityClass{} },
	}
	ClusterRoles = &Kind{
		Resource: rbacv1.SchemeGroupVersion.WithResource("clusterroles"), StorageName: "clusterroles",
		NewObject: func() Object { return &rbacv1.ClusterRole{} },
	}
	ClusterRoleBindings = &Kind{
		Resource: rbacv1.SchemeGroupVersion.WithResource("clusterrolebindings"), StorageName: "clusterrolebindings",
		NewObject: func() Object { return &rbacv1.ClusterRoleBinding{} },
	}
	Roles = &Kind{
		Resource: rbacv1.SchemeGroupVersion.WithResource("roles"), StorageName: "roles", Namespaced: true,
		NewObject: func() Object { return &rbacv1.Role{} },
	}
	RoleBindings = &Kind{
		Resource: rbacv1.SchemeGroupVersion.WithResource("rolebindings"), StorageName: "rolebindings", Namespaced: true,
		NewObject: func() Object { return &rbacv1.RoleBinding{} },
	}
	Services = &Kind{
		Resource: corev1.SchemeGroupVersion.WithResource("services"), StorageName: "services/specs", Namespaced: true,
		NewObject: func() Object { return &corev1.Service{} },
	}
	EndpointSlices = &Kind{
		Resource: discoveryv1.SchemeGroupVersion.WithResource("endpointslices"), StorageName: "endpointslices", Namespaced: true,
		NewObject: func() Object { return &discoveryv1.EndpointSlice{} },
	}
	Ingresses = &Kind{
		Resource: networkingv1.SchemeGroupVersion.WithResource("ingresses"), StorageName: "ingress", Namespaced: true,
		NewObject: func() Object { return &networkingv1.Ingress{} },
	}
	IngressClasses = &Kind{
		Resource: networkingv1.SchemeGroupVersion.WithResource("ingressclasses"), StorageName: "ingressclasses",
		NewObject: func() Object { return &networkingv1.IngressClass{} },
	}
	DeviceTaintRules = &Kind{
		Resource: resourcev1.SchemeGroupVersion.WithResource("devicetaintrules"), StorageName: "devicetaintrules", MinimumMinorVersion: 37,
		NewObject: func() Object { return &resourcev1.DeviceTaintRule{} },
	}
	// Definitions are the CustomResourceDefinitions. They are stored as JSON, so they are read like a custom resource.
	Definitions = &Kind{
		Resource:    schema.GroupVersionResource{Group: "apiextensions.k8s.io", Version: "v1", Resource: "customresourcedefinitions"},
		StorageName: "apiextensions.k8s.io/customresourcedefinitions", NewObject: newUnstructured,
	}
)

// IsRequired reports whether a cluster cannot be checked at all without the kind.
func (k *Kind) IsRequired() bool { return k == Namespaces || k == Nodes || k == Pods }

// String returns the qualified resource name, such as "networkpolicies.networking.k8s.io".
func (k *Kind) String() string { return k.Resource.GroupResource().String() }

// IsUnstructured reports whether the objects of the kind are *unstructured.Unstructured.
func (k *Kind) IsUnstructured() bool { return k.IsCustom || k == Definitions }

// GetPageSize returns how many objects one request should list. The schemas of one definition can take a mebibyte.
func (k *Kind) GetPageSize() int64 {
	if k == Definitions {
		return 50
	}
	return 1000
}
