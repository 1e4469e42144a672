package mapping

import (
	"fmt"
	"maps"

	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// protobufObject is implemented by every built-in Go type. Its encoding takes a fraction of the object's memory, and has
// no pointers for the garbage collector to follow.
type protobufObject interface {
	Marshal() ([]byte, error)
	Unmarshal([]byte) error
}

func encodeObject(object commit.Object) (encoded []byte) {
	var err error
	if content, isUnstructured := object.(*unstructured.Unstructured); isUnstructured {
		trimmed := &unstructured.Unstructured{Object: maps.Clone(content.Object)}
		if metadata, isMap := content.Object["metadata"].(map[string]any); isMap {
			trimmed.Object["metadata"] = maps.Clone(metadata)
			trimmed.SetManagedFields(nil)
		}
		encoded, err = trimmed.MarshalJSON()
	} else {
		encoded, err = object.(protobufObject).Marshal()
	}
	if err != nil {
		panic(fmt.Sprintf("mapping: encode %s, which was decoded before: %v", formatSubject(object), err))
	}
	return encoded
}

func decodeObject(kind *commit.Kind, encoded []byte) commit.Object {
	object := kind.NewObject()
	var err error
	if content, isUnstructured := object.(*unstructured.Unstructured); isUnstructured {
		err = content.UnmarshalJSON(encoded)
	} else {
		err = object.(protobufObject).Unmarshal(encoded)
	}
	if err != nil {
		panic(fmt.Sprintf("mapping: decode a result of encodeObject for %s: %v", kind, err))
	}
	return object
}
