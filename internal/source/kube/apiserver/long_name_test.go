package apiserver

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/rest"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// newBindingServer lists bindings. As in Kubernetes, a continue token contains the last name of its page.
func newBindingServer(t *testing.T, bindings []rbacv1.RoleBinding) *httptest.Server {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if len(r.RequestURI) > 8<<10 {
			w.WriteHeader(http.StatusRequestURITooLong)
			return
		}
		findIndex := func(name string) int {
			return slices.IndexFunc(bindings, func(binding rbacv1.RoleBinding) bool { return binding.Name == name })
		}
		query := r.URL.Query()
		list := rbacv1.RoleBindingList{TypeMeta: metav1.TypeMeta{APIVersion: rbacv1.SchemeGroupVersion.String(), Kind: "RoleBindingList"}}
		list.Items = bindings[findIndex(query.Get("continue"))+1:]
		if name, isSelected := strings.CutPrefix(query.Get("fieldSelector"), "metadata.name="); isSelected {
			list.Items = bindings[findIndex(name):][:1]
		} else if limit, _ := strconv.Atoi(query.Get("limit")); limit < len(list.Items) {
			list.Items, list.Continue = list.Items[:limit], list.Items[limit-1].Name
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(list)
	}))
	t.Cleanup(server.Close)
	return server
}

func TestListKeepsLongNamesOutOfURLs(t *testing.T) {
	pageSize := int(commit.RoleBindings.GetPageSize())
	for name, longIndex := range map[string]int{"newest object": 3*pageSize - 1, "end of the first page": pageSize - 1, "end of the second page": 2*pageSize - 1} {
		t.Run(name, func(t *testing.T) {
			bindings, expectedVersions := make([]rbacv1.RoleBinding, 3*pageSize), make([]string, 3*pageSize)
			for index := range bindings {
				expectedVersions[index] = strconv.Itoa(index + 1)
				bindings[index].ObjectMeta = metav1.ObjectMeta{Namespace: "web", Name: expectedVersions[index], ResourceVersion: expectedVersions[index]}
			}
			bindings[longIndex].Name = strings.Repeat("é", 200_000)
			source, err := New(&rest.Config{Host: newBindingServer(t, bindings).URL})
			require.NoError(t, err)
			var versions []string
			err = source.ListObjects(t.Context(), commit.RoleBindings, int64(len(bindings)), func(object commit.Object) { versions = append(versions, object.GetResourceVersion()) })
			require.NoError(t, err)
			require.Equal(t, expectedVersions, versions)
			object, err := source.ReadObject(t.Context(), commit.RoleBindings, "web", bindings[longIndex].Name, int64(len(bindings)))
			require.NoError(t, err)
			require.Equal(t, expectedVersions[longIndex], object.GetResourceVersion())
		})
	}
}
