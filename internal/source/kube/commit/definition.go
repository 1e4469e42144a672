package commit

import (
	"slices"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
)

// Definition is the part of a CustomResourceDefinition that says whether and how its objects can be read. These fields
// are the same in v1 and in v1beta1, in which etcd may hold it.
type Definition struct {
	Spec struct {
		Scope      string `json:"scope"`
		Conversion struct {
			Strategy string `json:"strategy"`
		} `json:"conversion"`
		Versions []struct {
			Name    string `json:"name"`
			Served  bool   `json:"served"`
			Storage bool   `json:"storage"`
		} `json:"versions"`
	} `json:"spec"`
	Status struct {
		Conditions []metav1.Condition `json:"conditions"`
	} `json:"status"`
}

// ParseDefinition converts an object of Definitions.
func ParseDefinition(object Object) *Definition {
	var definition Definition
	// The API server validates the types of these fields. Without them the definition would read as not established.
	_ = runtime.DefaultUnstructuredConverter.FromUnstructured(object.(*unstructured.Unstructured).Object, &definition)
	return &definition
}

// IsNamespaced reports the scope of the defined kind.
func (d *Definition) IsNamespaced() bool { return d.Spec.Scope == "Namespaced" }

// HasConversionWebhook reports whether the API server calls a webhook to read an object in another version.
func (d *Definition) HasConversionWebhook() bool { return d.Spec.Conversion.Strategy == "Webhook" }

// IsEstablished reports whether the API server serves the defined kind.
func (d *Definition) IsEstablished() bool {
	return slices.ContainsFunc(d.Status.Conditions, func(condition metav1.Condition) bool {
		return condition.Type == "Established" && condition.Status == metav1.ConditionTrue
	})
}

// Serves reports whether the defined kind can be read in version.
func (d *Definition) Serves(version string) bool {
	for _, defined := range d.Spec.Versions {
		if defined.Name == version {
			return defined.Served && d.IsEstablished()
		}
	}
	return false
}

// ResolveKind returns a copy of the custom kind with its scope and version, or nil if none of kind.Versions is served.
// It prefers the storage version, which needs no conversion webhook and is what the etcd source reads.
func (d *Definition) ResolveKind(kind *Kind) *Kind {
	resolved := *kind
	resolved.Namespaced = d.IsNamespaced()
	resolved.Resource.Version = ""
	for _, version := range d.Spec.Versions {
		isReadable := d.Serves(version.Name) && (len(kind.Versions) == 0 || slices.Contains(kind.Versions, version.Name))
		if isReadable && (version.Storage || resolved.Resource.Version == "") {
			resolved.Resource.Version = version.Name
		}
	}
	if resolved.Resource.Version == "" {
		return nil
	}
	return &resolved
}
