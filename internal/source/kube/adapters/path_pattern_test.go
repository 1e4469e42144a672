package adapters_test

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

// The model sends every path of up to 6 characters to both routes, and matches it with package regexp.
func TestDottedPathsConflictExactlyIfARequestMatchesBoth(t *testing.T) {
	requestPaths := []string{"/"}
	for index := 0; len(requestPaths[index]) < 6; index++ {
		for _, character := range "ab./" {
			requestPaths = append(requestPaths, requestPaths[index]+string(character))
		}
	}
	paths := rapid.StringMatching(`/[ab.]{1,2}(/[ab.])?`)
	rapid.Check(t, func(t *rapid.T) {
		c := kubetest.NewCluster(t)
		c.RequirePut(kubetest.ParseObject(t, fmt.Sprintf(sharedGateway, "")))
		var hostnames []string
		var matchers []*regexp.Regexp
		for _, tenant := range []string{"acme", "globex"} {
			c.RequirePut(kubetest.NewNamespace(tenant, tenant))
			hostname, path := rapid.SampledFrom([]string{"a.org", "a.org", "*.org", "b.org"}).Draw(t, "hostname"), paths.Draw(t, "path")
			pathType := rapid.SampledFrom([]string{"RegularExpression", "RegularExpression", "PathPrefix", "Exact"}).Draw(t, "type")
			pattern := map[string]string{"RegularExpression": path + "(/|$)", "PathPrefix": regexp.QuoteMeta(path) + "(/|$)", "Exact": regexp.QuoteMeta(path) + "$"}[pathType]
			hostnames, matchers = append(hostnames, hostname), append(matchers, regexp.MustCompile("^"+pattern))
			c.ApplyEvent(c.Store.CommitChange(watch.Modified, kubetest.ParseObject(t, fmt.Sprintf(routeFormat, tenant, "web", hostname, pathType, path))))
		}
		sharesHostname := hostnames[0] == hostnames[1] || strings.Contains(hostnames[0]+hostnames[1], "*")
		sharesPath := slices.ContainsFunc(requestPaths, func(path string) bool { return matchers[0].MatchString(path) && matchers[1].MatchString(path) })
		require.Equal(t, sharesHostname && sharesPath, len(c.Ledger.Findings()) > 0)
	})
}
