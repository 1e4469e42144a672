package apiserver

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer/protobuf"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

func newTestSource(t *testing.T, handler http.HandlerFunc) *Source {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	source, err := New(&rest.Config{Host: server.URL})
	require.NoError(t, err)
	return source
}

// listRoles returns the names that a list of sorted roles visits, and the limits of its requests. As in Kubernetes, a continue token
// has the last name of its page as valid UTF-8.
func listRoles(t *testing.T, roles []rbacv1.Role) (names []string, limits []int, err error) {
	requested := make(chan int, 100)
	source := newTestSource(t, func(w http.ResponseWriter, r *http.Request) {
		limit, _ := strconv.Atoi(r.URL.Query().Get("limit"))
		requested <- limit
		list := rbacv1.RoleList{TypeMeta: metav1.TypeMeta{APIVersion: rbacv1.SchemeGroupVersion.String(), Kind: "RoleList"}}
		list.Items = slices.DeleteFunc(slices.Clone(roles), func(role rbacv1.Role) bool { return role.Name <= r.URL.Query().Get("continue") })
		if limit < len(list.Items) {
			list.Items, list.Continue = list.Items[:limit], strings.ToValidUTF8(list.Items[limit-1].Name, "\ufffd")
		}
		w.Header().Set("Content-Type", runtime.ContentTypeProtobuf)
		_ = protobuf.NewSerializer(nil, nil).Encode(&list, w)
	})
	err = source.listPages(t.Context(), listRequest{kind: commit.Roles, revision: 1, limit: 16}, func(object commit.Object) { names = append(names, object.GetName()) })
	for len(requested) > 0 {
		limits = append(limits, <-requested)
	}
	return names, limits, err
}

func newRoles(prefix string, count, byteCount int) (roles []rbacv1.Role, names []string) {
	annotations := map[string]string{"note": strings.Repeat("x", byteCount)}
	for index := range count {
		names = append(names, fmt.Sprintf("%s%03d", prefix, index))
		roles = append(roles, rbacv1.Role{ObjectMeta: metav1.ObjectMeta{Name: names[index], Annotations: annotations}})
	}
	return roles, names
}

func TestListNeitherRepeatsNorSkipsNamesOfInvalidUTF8(t *testing.T) {
	for _, prefix := range []string{"\xff", "\x80"} {
		roles, expected := newRoles(prefix, 40, 0)
		names, _, err := listRoles(t, roles)
		require.NoError(t, err)
		require.Equal(t, expected, names)
	}
}

func TestListIsPagedByBytes(t *testing.T) {
	large, largeNames := newRoles("a", 4, commit.MaxPageBytes/4)
	small, smallNames := newRoles("b", 30, 0)
	names, limits, err := listRoles(t, append(large, small...))
	require.NoError(t, err)
	require.Equal(t, append(largeNames, smallNames...), names)
	require.Equal(t, []int{16, 2, 2, 2, 4, 8, 16}, limits)
}

func TestListThatCannotBeDecodedFailsOnlyItsKind(t *testing.T) {
	source := newTestSource(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", runtime.ContentTypeProtobuf)
		_, _ = w.Write([]byte("k8s\x00\xff"))
	})
	require.ErrorIs(t, source.ListObjects(t.Context(), commit.Roles, 1, func(commit.Object) {}), commit.ErrKindFailed)
	require.Equal(t, commit.FormatUnlistableKind(commit.Roles), source.probeFailedKind(t.Context(), commit.Roles, 1))
}

func TestDeepestObjectIsListedAndWatched(t *testing.T) {
	object := `{"apiVersion":"example.com/v1","kind":"Route","metadata":{"name":"web","resourceVersion":"2"},"spec":` + strings.Repeat("[", 9999) + strings.Repeat("]", 9999) + "}"
	source := newTestSource(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", runtime.ContentTypeJSON)
		if r.URL.Query().Has("watch") {
			_, _ = w.Write([]byte(`{"type":"ADDED","object":` + object + "}"))
		} else {
			_, _ = w.Write([]byte(`{"apiVersion":"example.com/v1","kind":"RouteList","items":[` + object + "]}"))
		}
	})
	kind := commit.NewCustomKind("example.com", "routes")
	kind.Resource.Version = "v1"
	listed, err := source.ReadObject(t.Context(), kind, "", "web", 2)
	require.NoError(t, err)
	require.NotNil(t, listed)
	watcher, err := source.openWatch(t.Context(), kind, 1)
	require.NoError(t, err)
	defer watcher.Stop()
	require.Equal(t, watch.Added, (<-watcher.ResultChan()).Type)
}
