//go:build kubernetes

package controlplane

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/yaml"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/kubernetes/scheme"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// CreateObjects creates typed or unstructured objects with strict field validation. It returns the last revision.
func (c *ControlPlane) CreateObjects(objects ...commit.Object) (revision int64) {
	c.t.Helper()
	for _, object := range objects {
		client, content := c.resolveObject(object)
		revision = c.getRevision(client.Create(c.t.Context(), content, metav1.CreateOptions{FieldValidation: metav1.FieldValidationStrict}))
	}
	return revision
}

// ReplaceObject overwrites an object as the field manager actor, and returns the revision.
func (c *ControlPlane) ReplaceObject(actor string, object commit.Object) int64 {
	c.t.Helper()
	client, content := c.resolveObject(object)
	return c.getRevision(client.Update(c.t.Context(), content, metav1.UpdateOptions{FieldManager: actor}))
}

// DeleteObjects requests the deletion of objects.
func (c *ControlPlane) DeleteObjects(objects ...commit.Object) {
	c.t.Helper()
	for _, object := range objects {
		client, _ := c.resolveObject(object)
		require.NoError(c.t, client.Delete(c.t.Context(), object.GetName(), metav1.DeleteOptions{}))
	}
}

func (c *ControlPlane) resolveObject(object commit.Object) (dynamic.ResourceInterface, *unstructured.Unstructured) {
	kinds, _, err := scheme.Scheme.ObjectKinds(object)
	require.NoError(c.t, err)
	fields, err := runtime.DefaultUnstructuredConverter.ToUnstructured(object)
	require.NoError(c.t, err)
	content := &unstructured.Unstructured{Object: fields}
	content.SetGroupVersionKind(kinds[0])
	resource, _ := meta.UnsafeGuessKindToResource(kinds[0])
	return dynamic.NewForConfigOrDie(c.Config).Resource(resource).Namespace(object.GetNamespace()), content
}

func (c *ControlPlane) getRevision(written *unstructured.Unstructured, err error) int64 {
	c.t.Helper()
	require.NoError(c.t, err)
	revision, err := commit.ParseRevision(written.GetResourceVersion())
	require.NoError(c.t, err)
	return revision
}

// ParseManifest returns the objects of a YAML stream.
func ParseManifest(t testing.TB, manifest string) []commit.Object {
	var objects []commit.Object
	decoder := yaml.NewYAMLToJSONDecoder(strings.NewReader(manifest))
	for {
		var fields map[string]any
		err := decoder.Decode(&fields)
		if errors.Is(err, io.EOF) {
			return objects
		}
		require.NoError(t, err)
		if fields != nil {
			objects = append(objects, &unstructured.Unstructured{Object: fields})
		}
	}
}
