package apiserver

import (
	"context"
	"fmt"
	"strings"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/util/sets"
	"k8s.io/client-go/discovery"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/kube/commit"
)

const discoveryTimeout = 30 * time.Second

// kindGroup is a set of kinds that are followed together or not at all.
type kindGroup struct {
	kinds []*commit.Kind
	// rules cannot be judged without the kinds. A group without rules is required.
	rules []api.Rule
}

var kindGroups = []kindGroup{
	{kinds: []*commit.Kind{commit.Namespaces, commit.Nodes, commit.Pods}},
	{kinds: []*commit.Kind{commit.ResourceQuotas}, rules: []api.Rule{api.RuleQuotaExceeded}},
	{kinds: []*commit.Kind{commit.NetworkPolicies}, rules: []api.Rule{api.RuleNetworkExposed, api.RuleNetworkUnprotected}},
	{kinds: []*commit.Kind{commit.ResourceSlices, commit.ResourceClaims}, rules: []api.Rule{
		api.RuleCapacityInflated, api.RuleCounterOvercommit, api.RuleDeviceConflict, api.RuleForeignClaim,
		api.RuleReleaseInUse, api.RuleTenantAdminAccess, api.RuleUnallocatedClaim, api.RuleUnknownDevice,
	}},
}

// DiscoverScope implements commit.Source.
func (s *Source) DiscoverScope(ctx context.Context) (commit.Scope, error) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	var scope commit.Scope
	var sequence sequenceCheck
	for _, group := range kindGroups {
		reason, err := s.probeKinds(ctx, group.kinds, &sequence)
		switch {
		case err != nil:
			return commit.Scope{}, err
		case reason == "":
			scope.Kinds = append(scope.Kinds, group.kinds...)
		case group.rules == nil:
			return commit.Scope{}, fmt.Errorf("%s: list and watch of namespaces, nodes and pods are required", reason)
		default:
			scope.Coverage = append(scope.Coverage, newCoverageGap(reason, group.rules...))
		}
	}
	if _, err := s.probeKinds(ctx, scope.Kinds[:1], &sequence); err != nil {
		return commit.Scope{}, err
	}
	policyResources, err := s.listForeignPolicyResources(ctx)
	if err != nil {
		return commit.Scope{}, fmt.Errorf("discover API resources: %w", err)
	}
	if len(policyResources) > 0 {
		reason := "policies of these kinds are not read, and may protect or expose a namespace: " + strings.Join(policyResources, ", ")
		scope.Coverage = append(scope.Coverage, newCoverageGap(reason, api.RuleNetworkUnprotected))
	}
	return scope, nil
}

// probeKinds reads the revision of each of kinds into sequence. It returns a reason if one of them is inaccessible.
func (s *Source) probeKinds(ctx context.Context, kinds []*commit.Kind, sequence *sequenceCheck) (reason string, err error) {
	for _, kind := range kinds {
		revision, err := s.readKindRevision(ctx, kind)
		switch {
		case apierrors.IsNotFound(err):
			return fmt.Sprintf("the API server does not serve %s in %s", kind.Resource.Resource, kind.Resource.GroupVersion()), nil
		case apierrors.IsForbidden(err):
			return fmt.Sprintf("the credentials do not permit listing %s", kind), nil
		case err != nil:
			return "", err
		}
		if err := sequence.addReading(kind, revision); err != nil {
			return "", err
		}
	}
	return "", nil
}

func isInaccessible(err error) bool { return apierrors.IsNotFound(err) || apierrors.IsForbidden(err) }

// sequenceCheck verifies that kinds share one revision sequence. Consecutive consistent reads of one store never
// decrease. Reads that cycle through two stores with different revisions decrease at least once.
type sequenceCheck struct {
	kind     *commit.Kind
	revision int64
}

func (c *sequenceCheck) addReading(kind *commit.Kind, revision int64) error {
	if revision < c.revision {
		return fmt.Errorf("%w: %s (revision %d) and %s (revision %d) do not share one revision sequence, so their commits "+
			"cannot be ordered; the API server probably stores them in different etcd clusters (--etcd-servers-overrides)",
			commit.ErrUnsupported, c.kind, c.revision, kind, revision)
	}
	c.kind, c.revision = kind, revision
	return nil
}

// listForeignPolicyResources returns the network policy resources of network plug-ins and of other API groups.
func (s *Source) listForeignPolicyResources(ctx context.Context) ([]string, error) {
	_, lists, err := s.discovery.ServerGroupsAndResourcesWithContext(ctx)
	// An unavailable aggregated API, such as the metrics API, leaves the other groups valid.
	if err != nil && !discovery.IsGroupDiscoveryFailedError(err) {
		return nil, err
	}
	resources, err := discovery.GroupVersionResources(lists)
	if err != nil {
		return nil, err
	}
	names := sets.New[string]()
	for resource := range resources {
		if strings.HasSuffix(resource.Resource, "networkpolicies") && resource.Group != commit.NetworkPolicies.Resource.Group {
			names.Insert(resource.GroupResource().String())
		}
	}
	return sets.List(names), nil
}

func newCoverageGap(reason string, rules ...api.Rule) action.CoverageGap {
	gap := action.CoverageGap{Reason: reason}
	for _, rule := range rules {
		gap.Rules = append(gap.Rules, string(rule))
	}
	return gap
}
