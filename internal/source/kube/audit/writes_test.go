package audit

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/metadata/fake"
	clienttesting "k8s.io/client-go/testing"
	"k8s.io/client-go/tools/cache"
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

func TestPermittedWriteWithUnknownOutcomeIsReported(t *testing.T) {
	f, event := newFixture(t), newEvent("create", "globex")
	event.ResponseStatus = &metav1.Status{Code: http.StatusGatewayTimeout}
	require.False(t, f.isReported(event), "it timed out before its authorization")
	event.Annotations = map[string]string{decisionAnnotation: "allow"}
	require.True(t, f.isReported(event))
	require.Equal(t, "create configmaps (outcome unknown)", f.reports[0].Writes[0].Request)
	for _, event.ResponseStatus = range []*metav1.Status{{Code: http.StatusConflict}, {Code: http.StatusInternalServerError, Message: "failed calling webhook"}} {
		require.False(t, f.isReported(event))
	}
}

func TestNamespacesAreListedAgainAfterEachWatch(t *testing.T) {
	client := newFixture(t).options.Client.(*fake.FakeMetadataClient)
	watches := make(chan *watch.RaceFreeFakeWatcher, 10)
	client.PrependWatchReactor("namespaces", func(clienttesting.Action) (bool, watch.Interface, error) {
		watcher := watch.NewRaceFreeFake()
		watches <- watcher
		return true, watcher, nil
	})
	informer := newNamespaceInformer(client)
	go informer.RunWithContext(t.Context())
	require.True(t, cache.WaitForCacheSync(t.Context().Done(), informer.HasSynced))
	// A watch that ends at once without an event would cause a list anyway.
	first := <-watches
	first.Add(newNamespace("abandoned", "acme"))
	first.Stop()
	<-watches
	var verbs []string
	for _, request := range client.Actions() {
		verbs = append(verbs, request.GetVerb())
	}
	require.Equal(t, []string{"list", "watch", "list", "watch"}, verbs)
}
