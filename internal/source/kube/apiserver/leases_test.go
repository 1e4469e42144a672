package apiserver

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/rest"
)

func TestLeasesOfAnotherStoreHaveNoDigest(t *testing.T) {
	for leaseRevision, hasDigest := range map[int]bool{11: false, 400: true, 900: false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			revision := 400
			if strings.HasSuffix(r.URL.Path, "/leases") {
				revision = leaseRevision
			}
			(&cacheState{cacheRevision: revision, etcdRevision: revision}).ServeHTTP(w, r)
		}))
		defer server.Close()
		source, err := New(&rest.Config{Host: server.URL})
		require.NoError(t, err)
		digest, err := source.ReadLeaseDigest(t.Context(), 205)
		require.NoError(t, err)
		require.Equal(t, hasDigest, digest != 0, "Leases at revision %d", leaseRevision)
	}
}
