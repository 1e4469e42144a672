package mapping

import (
	"maps"

	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// encodeObject omits the managedFields of a custom object.
func encodeObject(object commit.Object) []byte {
	if content, isUnstructured := object.(*unstructured.Unstructured); isUnstructured {
		object = &unstructured.Unstructured{Object: maps.Clone(content.Object)}
		if metadata, isMap := content.Object["metadata"].(map[string]any); isMap {
			object.(*unstructured.Unstructured).Object["metadata"] = maps.Clone(metadata)
			object.SetManagedFields(nil)
		}
	}
	return commit.EncodeObject(object)
}
