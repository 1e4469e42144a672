package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
)

func TestLaterAnnotationDoesNotHideOwner(t *testing.T) {
	f, annotated := newFixture(t), newNamespace("annotated", "globex")
	annotated.ManagedFields = []metav1.ManagedFieldsEntry{{Time: new(metav1.Now()), FieldsV1: metav1.NewFieldsV1(`{"f:metadata":{"f:annotations":{"f:note":{}}}}`)}}
	require.False(t, f.owners.describeNamespace(annotated).start.IsZero(), "a webhook may have set the label during that update")
	annotated.ManagedFields = append(annotated.ManagedFields, metav1.ManagedFieldsEntry{FieldsV1: metav1.NewFieldsV1(`{"f:metadata":{"f:labels":{"f:plimsoll.io/tenant":{}}}}`)})
	f.owners.recordNamespace(annotated, time.Now())
	require.True(t, f.isReported(newEvent("update", "annotated")))

	relabelled := newNamespace("relabelled", "globex")
	relabelled.ManagedFields = []metav1.ManagedFieldsEntry{{Time: new(metav1.Now()), FieldsV1: metav1.NewFieldsV1(`{"f:metadata":{"f:labels":{"f:plimsoll.io/tenant":{}}}}`)}}
	f.owners.recordNamespace(relabelled, time.Now())
	require.False(t, f.isReported(newEvent("update", "relabelled")))
}

func TestPatternAddsToTenantOfServiceAccount(t *testing.T) {
	f := newFixture(t)
	pattern, err := ParsePattern(operatorName + "=initech")
	require.NoError(t, err)
	f.options.Identities.Users = []Pattern{pattern}
	require.False(t, f.isReported(newEvent("update", "acme")))
	require.True(t, f.isReported(newEvent("update", "globex")))
}

func TestEvictionWithDryRunInBodyIsNoWrite(t *testing.T) {
	f, event := newFixture(t), newEvent("create", "globex")
	event.ObjectRef.Resource, event.ObjectRef.Subresource = "pods", "eviction"
	event.RequestObject = &runtime.Unknown{Raw: []byte(`{"deleteOptions":{}}`)}
	require.True(t, f.isReported(event))
	event.RequestObject = &runtime.Unknown{Raw: []byte(`{"deleteOptions":{"dryRun":["All"]}}`)}
	require.False(t, f.isReported(event))
}
