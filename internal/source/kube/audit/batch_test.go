package audit

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	auditv1 "k8s.io/apiserver/pkg/apis/audit/v1"
)

func encodeEvent(t *testing.T, event auditv1.Event) string {
	encoded, err := json.Marshal(event)
	require.NoError(t, err)
	return string(encoded)
}

func (f *fixture) listReportedNamespaces() (namespaces []string) {
	for _, report := range f.reports {
		for _, write := range report.Writes {
			namespaces = append(namespaces, write.Namespace)
		}
	}
	return namespaces
}

func TestNoEventHidesAnotherOfItsBatch(t *testing.T) {
	own, foreign := encodeEvent(t, newEvent("create", "acme")), encodeEvent(t, newEvent("create", "globex"))
	addField := func(value string) string { return `{"requestObject":` + value + "," + own[1:] }
	large := addField(`"` + strings.Repeat("x", maxEventBytes/2) + `"`)
	for name, example := range map[string]struct {
		items        string
		droppedCount int64
	}{
		"large batch":     {large + "," + large + "," + foreign + "]}", 0},
		"deep event":      {addField(strings.Repeat("[", 9999)+strings.Repeat("]", 9999)) + "," + foreign + "]}", 0},
		"large event":     {addField(`"`+strings.Repeat("x", maxEventBytes)+`"`) + "," + foreign + "]}", 1},
		"malformed event": {`{"verb":1},` + foreign + "]}", 1},
		"truncated batch": {foreign + "," + own[:20], 1},
	} {
		f := newFixture(t)
		response := f.post("secret", []byte(`{"kind":"EventList","apiVersion":"audit.k8s.io/v1","metadata":{},"items":[`+example.items))
		require.Equal(t, name != "truncated batch", response.Code == http.StatusOK, name)
		require.Equal(t, []string{"globex"}, f.listReportedNamespaces(), name)
		require.Equal(t, example.droppedCount, f.suspects.droppedCount.Load(), name)
	}
}

func TestWriteThatALaggingWatchExcusedIsCheckedAgain(t *testing.T) {
	for _, formerTenant := range []string{"acme", ""} {
		for _, isWatchFirst := range []bool{false, true} {
			relabelled := newNamespace("sold", "globex")
			relabelled.ManagedFields = []metav1.ManagedFieldsEntry{{
				Time: new(metav1.NewTime(time.Now().Add(-70 * time.Second))), FieldsV1: metav1.NewFieldsV1(`{"f:metadata":{"f:labels":{"f:plimsoll.io/tenant":{}}}}`),
			}}
			f := newFixture(t, relabelled)
			f.recordNamespace(newNamespace("sold", formerTenant), time.Now())
			if isWatchFirst {
				f.recordNamespace(relabelled, time.Now())
			}
			early := newEvent("create", "sold")
			early.AuditID, early.StageTimestamp = types.UID("early"), metav1.NewMicroTime(time.Now().Add(-80*time.Second))
			require.NoError(t, f.processEvents(t.Context(), []auditv1.Event{newEvent("create", "sold"), early}))
			f.recordNamespace(relabelled, time.Now())
			require.NoError(t, f.sendPending(t.Context()))
			require.Equal(t, []string{"sold"}, f.listReportedNamespaces(), "from %q, watch first: %t", formerTenant, isWatchFirst)
		}
	}
}
