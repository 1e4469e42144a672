package adapters_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/apimachinery/pkg/watch"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

const (
	sharedGateway = `{apiVersion: gateway.networking.k8s.io/v1, kind: Gateway, metadata: {namespace: edge, name: shared},
		spec: {listeners: [{name: http, port: 80, protocol: HTTP, hostname: %q, allowedRoutes: {namespaces: {from: All}}}]}}`
	routeFormat = `{apiVersion: gateway.networking.k8s.io/v1, kind: HTTPRoute, metadata: {namespace: %s, name: %s},
		spec: {parentRefs: [{namespace: edge, name: shared}], hostnames: [%q], rules: [{matches: [{path: {type: %s, value: %q}}]}]}}`
)

type modelRoute struct{ tenant, hostname, pathType, path string }

func matchesHostname(pattern, hostname string) bool {
	return pattern == "" || pattern == hostname || pattern[0] == '*' && strings.HasSuffix(hostname, pattern[1:])
}

func (r modelRoute) matchesRequest(hostname, path string) bool {
	return matchesHostname(r.hostname, hostname) && (path == r.path || r.pathType == "PathPrefix" && strings.HasPrefix(path, strings.TrimSuffix(r.path, "/")+"/"))
}

// The model sends requests to the routes, and finds one that those of two tenants match.
func TestRoutesConflictExactlyIfARequestMatchesTwoTenants(t *testing.T) {
	hostnames, paths := []string{"a.org", "*.org", "*.a.org", "b.a.org", "b.org"}, []string{"/", "/a", "/a/b", "/ab", "/b"}
	rapid.Check(t, func(t *rapid.T) {
		c := kubetest.NewCluster(t)
		tenants := []string{"acme", "globex", "initech"}
		for _, tenant := range tenants {
			c.RequirePut(kubetest.NewNamespace(tenant, tenant))
		}
		listenerHostname := rapid.SampledFrom([]string{"", "*.org", "*.a.org", "b.a.org"}).Draw(t, "listener")
		c.RequirePut(kubetest.ParseObject(t, fmt.Sprintf(sharedGateway, listenerHostname)))
		routes := map[string]modelRoute{}
		for range 8 {
			route := modelRoute{
				rapid.SampledFrom(tenants).Draw(t, "tenant"), rapid.SampledFrom(hostnames).Draw(t, "hostname"),
				rapid.SampledFrom([]string{"Exact", "PathPrefix"}).Draw(t, "type"), rapid.SampledFrom(paths).Draw(t, "path"),
			}
			name := rapid.SampledFrom([]string{"first", "first", "second"}).Draw(t, "name")
			routes[route.tenant+"/"+name] = route
			object := kubetest.ParseObject(t, fmt.Sprintf(routeFormat, route.tenant, name, route.hostname, route.pathType, route.path))
			c.ApplyEvent(c.Store.CommitChange(watch.Modified, object))

			var isCaptured bool
			for _, pattern := range hostnames {
				for _, path := range paths {
					hostname := strings.Replace(pattern, "*", "any", 1)
					var receivers []string
					for _, each := range routes {
						if matchesHostname(listenerHostname, hostname) && each.matchesRequest(hostname, path) && !slices.Contains(receivers, each.tenant) {
							receivers = append(receivers, each.tenant)
						}
					}
					isCaptured = isCaptured || len(receivers) > 1
				}
			}
			require.Equal(t, isCaptured, len(c.Ledger.Findings()) > 0, "routes: %v", routes)
		}
	})
}

// BenchmarkRouteCommit times the mapping of a wildcard route over the hostnames of all tenants, which shares no path with them.
func BenchmarkRouteCommit(b *testing.B) {
	for _, tenantCount := range []int{5000, 50000} {
		newEvent := func(eventType watch.EventType, format string, arguments ...any) commit.Event {
			object := kubetest.ParseObject(b, fmt.Sprintf(format, arguments...))
			return commit.Event{Kind: kubetest.FindKind(object), Type: eventType, Revision: 1, Object: object}
		}
		mapper := kubetest.NewMapper()
		loadObject := func(event commit.Event) { mapper.LoadObject(event.Kind, event.Object) }
		loadObject(newEvent(watch.Added, sharedGateway, ""))
		for index := range tenantCount {
			tenant := fmt.Sprint("t", index)
			mapper.LoadObject(commit.Namespaces, kubetest.NewNamespace(tenant, tenant))
			loadObject(newEvent(watch.Added, routeFormat, tenant, "web", tenant+".example", "PathPrefix", "/web"))
		}
		mapper.FinishLoading()
		for name, hostname := range map[string]string{"hostname": "new.example", "wildcard": "*.example"} {
			added, deleted := newEvent(watch.Added, routeFormat, "t0", "new", hostname, "PathPrefix", "/api"), newEvent(watch.Deleted, routeFormat, "t0", "new", hostname, "PathPrefix", "/api")
			b.Run(fmt.Sprint(name, "/", tenantCount), func(b *testing.B) {
				for b.Loop() {
					mapper.MapEvent(added)
					mapper.MapEvent(deleted)
				}
			})
		}
	}
}
