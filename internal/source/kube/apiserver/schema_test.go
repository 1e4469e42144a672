package apiserver

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

func TestSchemaIsVerifiedOnlyByANewWatchCache(t *testing.T) {
	verifySchema := func(statusCode int, body string) error {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// Status 429 starts a check of the connection.
			if strings.Contains(r.URL.Path, probeNamespace) {
				return
			}
			assert.Equal(t, "7", r.URL.Query().Get("resourceVersion"))
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(statusCode)
			fmt.Fprint(w, body)
		}))
		defer server.Close()
		source, err := New(&rest.Config{Host: server.URL})
		require.NoError(t, err)
		return source.VerifySchema(t.Context(), &commit.Kind{IsCustom: true, Resource: schema.GroupVersionResource{Group: "example.com", Version: "v1", Resource: "licenses"}}, 8)
	}
	formatStatus := func(code int, message string) string {
		return fmt.Sprintf(`{"apiVersion":"v1","kind":"Status","status":"Failure","code":%d,"message":%q}`, code, message)
	}
	// A pause of the test can exceed expiryEventTimeout.
	require.Eventually(t, func() bool {
		return verifySchema(http.StatusOK, `{"type":"ERROR","object":`+formatStatus(http.StatusGone, "too old resource version")+`}`) == nil
	}, listPageTimeout, expiryEventTimeout)
	require.NoError(t, verifySchema(http.StatusTooManyRequests, formatStatus(http.StatusTooManyRequests, "storage is (re)initializing")))
	require.Error(t, verifySchema(http.StatusTooManyRequests, formatStatus(http.StatusTooManyRequests, "too many requests")))
	require.ErrorIs(t, verifySchema(http.StatusOK, ""), commit.ErrNotServed)
	require.ErrorIs(t, verifySchema(http.StatusOK, `{"type":"ADDED","object":{"apiVersion":"example.com/v1","kind":"License"}}`), commit.ErrNotServed)
}
