package commit

import (
	"fmt"

	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/util/json"
)

// protobufObject is implemented by every built-in Go type. Its encoding takes a fraction of the object's memory, and has
// no pointers for the garbage collector to follow.
type protobufObject interface {
	Marshal() ([]byte, error)
	Unmarshal([]byte) error
}

// EncodeObject returns an encoding of object that is for use within the process.
func EncodeObject(object Object) (encoded []byte) {
	var err error
	if content, isUnstructured := object.(*unstructured.Unstructured); isUnstructured {
		encoded, err = json.Marshal(content.Object)
	} else {
		encoded, err = object.(protobufObject).Marshal()
	}
	if err != nil {
		panic(fmt.Sprintf("commit: encode %s/%s, which was decoded before: %v", object.GetNamespace(), object.GetName(), err))
	}
	return encoded
}

// DecodeObject reverses EncodeObject for an object of kind. The result does not refer to encoded.
func DecodeObject(kind *Kind, encoded []byte) Object {
	object := kind.NewObject()
	var err error
	if content, isUnstructured := object.(*unstructured.Unstructured); isUnstructured {
		err = json.Unmarshal(encoded, &content.Object)
	} else {
		err = object.(protobufObject).Unmarshal(encoded)
	}
	if err != nil {
		panic(fmt.Sprintf("commit: decode a result of EncodeObject for %s: %v", kind, err))
	}
	return object
}
