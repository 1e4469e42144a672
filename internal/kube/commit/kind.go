package commit

import (
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
)

// Kind describes one Kubernetes resource that the agent follows. Kinds compare by pointer.
type Kind struct {
	Resource   schema.GroupVersionResource
	Namespaced bool
	// StorageName is the path element of the resource's keys in etcd.
	StorageName string
	// NewObject returns an empty object of the kind.
	NewObject func() Object
}

// The kinds that the agent follows.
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
)

// AllKinds lists every kind.
var AllKinds = []*Kind{Namespaces, Nodes, Pods, ResourceQuotas, NetworkPolicies, ResourceSlices, ResourceClaims}

// String returns the qualified resource name, such as "networkpolicies.networking.k8s.io".
func (k *Kind) String() string { return k.Resource.GroupResource().String() }
