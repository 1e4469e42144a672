package etcd

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	utilruntime "k8s.io/apimachinery/pkg/util/runtime"
	"k8s.io/client-go/kubernetes/scheme"
	drav1beta1 "k8s.io/dynamic-resource-allocation/api/v1beta1"
	drav1beta2 "k8s.io/dynamic-resource-allocation/api/v1beta2"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/stream"
)

// getConversions returns the conversions to resource.k8s.io/v1 from the beta versions, in which an API server that
// serves v1 may still store its objects.
var getConversions = sync.OnceValue(func() *runtime.Scheme {
	conversions := runtime.NewScheme()
	utilruntime.Must(drav1beta1.AddToScheme(conversions))
	utilruntime.Must(drav1beta2.AddToScheme(conversions))
	return conversions
})

// decodeObject converts a stored value to the object that the API server would return.
func decodeObject(kind *commit.Kind, entry *mvccpb.KeyValue) (commit.Object, error) {
	if bytes.HasPrefix(entry.Value, []byte("k8s:enc:")) {
		return nil, fmt.Errorf("%w through etcd: %s are encrypted at rest; read them through the API server", stream.ErrUnsupported, kind)
	}
	object := kind.NewObject()
	err := unmarshalObject(kind, entry.Value, object)
	if err != nil {
		return nil, fmt.Errorf("%w through etcd: decode key %q at revision %d: %w", stream.ErrUnsupported, entry.Key, entry.ModRevision, err)
	}
	object.SetResourceVersion(strconv.FormatInt(entry.ModRevision, 10))
	applyDefaults(object)
	return object, nil
}

// applyDefaults sets the fields that an adapter reads and the API server defaults on reading: those that an older version did
// not store, and those that the stored encoding omits if they are empty.
func applyDefaults(object commit.Object) {
	switch typed := object.(type) {
	case *corev1.Namespace:
		metav1.SetMetaDataLabel(&typed.ObjectMeta, corev1.LabelMetadataName, typed.Name)
	case *corev1.Node:
		if typed.Status.Allocatable == nil {
			typed.Status.Allocatable = typed.Status.Capacity
		}
	}
}

func unmarshalObject(kind *commit.Kind, value []byte, object commit.Object) error {
	if kind.IsUnstructured() {
		return object.(*unstructured.Unstructured).UnmarshalJSON(value)
	}
	stored, _, err := scheme.Codecs.UniversalDeserializer().Decode(value, nil, object)
	if err == nil && stored != runtime.Object(object) {
		err = getConversions().Convert(stored, object, nil)
	}
	return err
}

// newDeletedObject returns an object with the namespace and name of relativeKey, a key without its kind's prefix.
func newDeletedObject(kind *commit.Kind, relativeKey string) commit.Object {
	object := kind.NewObject()
	if namespace, name, isNamespaced := strings.Cut(relativeKey, "/"); isNamespaced {
		object.SetNamespace(namespace)
		object.SetName(name)
	} else {
		object.SetName(relativeKey)
	}
	return object
}
