package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	authenticationv1 "k8s.io/api/authentication/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	auditv1 "k8s.io/apiserver/pkg/apis/audit/v1"
	"k8s.io/client-go/metadata/fake"
	clienttesting "k8s.io/client-go/testing"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
)

const operatorName = "system:serviceaccount:acme:operator"

// fixture is a receiver whose watch has delivered the namespaces acme and globex, and its cell.
type fixture struct {
	*Receiver
	t               *testing.T
	reports         []api.AuditReport
	cellError       error
	checkedVersion  int64
	acceptsReceiver bool
}

func newNamespace(name, tenant string) *metav1.PartialObjectMetadata {
	return &metav1.PartialObjectMetadata{
		TypeMeta:   metav1.TypeMeta{APIVersion: "v1", Kind: "Namespace"},
		ObjectMeta: metav1.ObjectMeta{Name: name, Labels: map[string]string{"plimsoll.io/tenant": tenant}},
	}
}

// newFixture takes the namespaces that a list returns.
func newFixture(t *testing.T, liveNamespaces ...runtime.Object) *fixture {
	tokenPath, scheme := filepath.Join(t.TempDir(), "token"), fake.NewTestScheme()
	require.NoError(t, os.WriteFile(tokenPath, []byte("secret\n"), 0o600))
	require.NoError(t, metav1.AddMetaToScheme(scheme))
	f := &fixture{t: t}
	f.Receiver = NewReceiver(Options{
		Cell: f, Client: fake.NewSimpleMetadataClient(scheme, liveNamespaces...), Mapping: adapters.NewDefaultOptions(),
		TokenPath: tokenPath, Logger: slog.New(slog.DiscardHandler),
	})
	f.hasSynced.Store(true)
	f.owners.recordNamespace(newNamespace("acme", "acme"), time.Now())
	f.owners.recordNamespace(newNamespace("globex", "globex"), time.Now())
	return f
}

func (f *fixture) SendAuditReport(_ context.Context, _ string, report api.AuditReport) (api.AuditReply, error) {
	f.reports = append(f.reports, report)
	return api.AuditReply{CheckedVersion: f.checkedVersion, AcceptsReceiver: f.acceptsReceiver}, f.cellError
}

// newEvent returns a write of acme's operator, one minute ago.
func newEvent(verb, namespace string) auditv1.Event {
	return auditv1.Event{
		Stage: auditv1.StageResponseComplete, Verb: verb, RequestURI: "/api", User: authenticationv1.UserInfo{Username: operatorName},
		ObjectRef: &auditv1.ObjectReference{Namespace: namespace, Resource: "configmaps"}, ResponseStatus: &metav1.Status{Code: http.StatusOK},
		StageTimestamp: metav1.NewMicroTime(time.Now().Add(-time.Minute)),
	}
}

func (f *fixture) post(token string, body []byte) *httptest.ResponseRecorder {
	request, response := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	f.ServeHTTP(response, request)
	return response
}

func (f *fixture) postEvent(event auditv1.Event) int {
	body, err := json.Marshal(auditv1.EventList{TypeMeta: metav1.TypeMeta{APIVersion: "audit.k8s.io/v1", Kind: "EventList"}, Items: []auditv1.Event{event}})
	require.NoError(f.t, err)
	return f.post("secret", body).Code
}

func (f *fixture) processEvents(ctx context.Context, events []auditv1.Event) error {
	var batch eventBatch
	for index := range events {
		f.addEvent(&batch, &events[index])
	}
	return f.processBatch(ctx, batch)
}

func (f *fixture) isReported(event auditv1.Event) bool {
	f.reports = nil
	require.Equal(f.t, http.StatusOK, f.postEvent(event))
	return len(f.reports) > 0
}

func TestPatternsAssignTenants(t *testing.T) {
	for _, example := range [][3]string{
		{"alice=acme", "alice", "acme"}, {"alice=acme", "alice2", ""}, {"*@acme.example=acme", "bob@acme.example", "acme"},
		{"team-*-admins", "team-globex-admins", "globex"}, {"a*a", "a", ""}, {"cn=bob=acme", "cn=bob", "acme"},
	} {
		pattern, err := ParsePattern(example[0])
		require.NoError(t, err)
		require.Equal(t, example[2], pattern.findTenant(example[1]), example)
	}
	for _, invalid := range []string{"", "alice", "=acme", "a*=", "*-*", "a=*"} {
		_, err := ParsePattern(invalid)
		require.Error(t, err, invalid)
	}
}

func TestLateEventIsComparedWithOwnersSinceItsTime(t *testing.T) {
	f, now := newFixture(t), time.Now()
	f.owners.recordDeletion("globex", now)
	require.True(t, f.isReported(newEvent("delete", "globex")), "the namespace is gone")

	f.owners.recordNamespace(newNamespace("sold", "acme"), now)
	f.owners.recordNamespace(newNamespace("sold", "globex"), now.Add(-30*time.Second))
	event := newEvent("update", "sold")
	require.False(t, f.isReported(event), "it was acme's at the time")
	event.StageTimestamp = metav1.NewMicroTime(now)
	require.True(t, f.isReported(event))

	relabelled := newNamespace("restarted", "globex")
	relabelled.ManagedFields = []metav1.ManagedFieldsEntry{{Time: new(metav1.NewTime(now))}}
	f.owners.recordNamespace(relabelled, now)
	require.False(t, f.isReported(newEvent("update", "restarted")), "its owner at the time is unknown")

	f.owners.removeExpired(now.Add(2 * api.MaxAuditAge))
	require.NotContains(t, f.owners.periods, "globex")
	require.Len(t, f.owners.periods["sold"], 1)
}

func TestLaggingWatchCausesNoWrongReport(t *testing.T) {
	f := newFixture(t, newNamespace("globex", "acme"), newNamespace("new", "initech"))
	require.False(t, f.isReported(newEvent("create", "globex")))
	require.True(t, f.isReported(newEvent("create", "new")))
}

func TestDryRunParameterDoesNotHideDeletionWithBody(t *testing.T) {
	f, event := newFixture(t), newEvent("delete", "globex")
	event.RequestURI = "/api?dryRun=All"
	require.False(t, f.isReported(event))
	event.RequestObject = &runtime.Unknown{Raw: []byte(`{}`)}
	require.True(t, f.isReported(event))
}

func TestBatchIsAcknowledgedOnlyIfAuthenticatedValidAndStored(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, http.StatusUnauthorized, f.post("wrong", nil).Code)
	require.Contains(t, f.post("secret", []byte(`{"kind":"Pod"}`)).Body.String(), "EventList")
	require.Contains(t, f.post("secret", []byte(`"`+strings.Repeat("x", maxListBytes))).Body.String(), "too large")
	f.cellError = errors.New("no quorum")
	require.Equal(t, http.StatusServiceUnavailable, f.postEvent(newEvent("create", "globex")))
	require.Zero(t, f.reception.lastBatchTime)
}

func TestDeletionIsSentUntilItsVersionIsChecked(t *testing.T) {
	f, event := newFixture(t), newEvent("deletecollection", "acme")
	event.ObjectRef = &auditv1.ObjectReference{Namespace: "acme", APIGroup: "resource.k8s.io", Resource: "resourceclaims"}
	event.ResponseObject = &runtime.Unknown{Raw: []byte(`{"items":[{"metadata":{"uid":"early"}},{"metadata":{"uid":"late"}}]}`)}
	f.deletions.addHalf("early", api.AuditedVersion{Version: 5})
	require.False(t, f.isReported(event))
	f.deletions.addHalf("late", api.AuditedVersion{Version: 9})
	for _, f.checkedVersion = range []int64{5, 9, 9} {
		require.NoError(t, f.sendPending(t.Context()))
	}
	require.Equal(t, []api.AuditReport{
		{IsReceiving: true, Deletions: []api.AuditedVersion{{Version: 5, User: operatorName}, {Version: 9, User: operatorName}}},
		{Deletions: []api.AuditedVersion{{Version: 9, User: operatorName}}},
	}, f.reports)
}

func TestWriteThatTheAPIServerStopsRetryingIsSentAfterAnOutage(t *testing.T) {
	f, event := newFixture(t), newEvent("create", "globex")
	f.cellError = errors.New("no quorum")
	for range 3 {
		require.Equal(t, http.StatusServiceUnavailable, f.postEvent(event))
	}
	require.Error(t, f.sendPending(t.Context()))
	expected := f.reports[:1]
	f.cellError, f.reports = nil, nil
	for range 2 {
		require.NoError(t, f.sendPending(t.Context()))
	}
	require.Equal(t, expected, f.reports)
	require.True(t, f.isReported(event))
}

func TestWritesThatAStoppingAPIServerFlushesAreCheckedAtItsReturn(t *testing.T) {
	f, isStopped := newFixture(t, newNamespace("sold", "acme")), true
	f.owners.recordNamespace(newNamespace("sold", "globex"), time.Now())
	f.options.Client.(*fake.FakeMetadataClient).PrependReactor("list", "namespaces", func(clienttesting.Action) (bool, runtime.Object, error) {
		return isStopped, nil, errors.New("connection refused")
	})
	events := []auditv1.Event{newEvent("create", "sold"), newEvent("create", "globex")}
	events[1].AuditID = "second"
	for range 2 {
		require.Error(t, f.processEvents(t.Context(), events))
		require.Error(t, f.sendPending(t.Context()))
	}
	require.Equal(t, make([]api.AuditReport, 2), f.reports, "a cell that accepts no state learns nothing")
	f.reports = nil
	isStopped = false
	for range 2 {
		require.NoError(t, f.sendPending(t.Context()))
	}
	require.Len(t, f.reports, 2)
	require.Zero(t, f.reports[0])
	require.Len(t, f.reports[1].Writes, 1)
	require.Equal(t, "globex", f.reports[1].Writes[0].Namespace)
}
