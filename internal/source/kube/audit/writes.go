package audit

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	authenticationv1 "k8s.io/api/authentication/v1"
	authorizationv1 "k8s.io/api/authorization/v1"
	policyv1 "k8s.io/api/policy/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/runtime/schema"
	auditv1 "k8s.io/apiserver/pkg/apis/audit/v1"
	"k8s.io/apiserver/pkg/authentication/serviceaccount"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// decisionAnnotation has the result of a request's authorization.
const decisionAnnotation = "authorization.k8s.io/decision"

var writeVerbs = []string{"create", "update", "patch", "delete", "deletecollection"}

// isWrite reports whether event is the end of a request that has stored something, or may have.
func isWrite(event *auditv1.Event) bool {
	return slices.Contains(writeVerbs, event.Verb) && (isSuccessful(event) || isOutcomeUnknown(event)) &&
		event.ObjectRef != nil && event.ObjectRef.APIGroup != authorizationv1.GroupName && !isDryRun(event)
}

func isSuccessful(event *auditv1.Event) bool {
	return event.Stage == auditv1.StageResponseComplete &&
		event.ResponseStatus != nil && event.ResponseStatus.Code >= http.StatusOK && event.ResponseStatus.Code < http.StatusMultipleChoices
}

// isOutcomeUnknown reports a permitted request that timed out or failed within the API server, after which etcd can still commit it.
// One that a webhook has failed never reached etcd.
func isOutcomeUnknown(event *auditv1.Event) bool {
	status := event.ResponseStatus
	return (event.Stage == auditv1.StageResponseComplete || event.Stage == auditv1.StagePanic) && event.Annotations[decisionAnnotation] == "allow" &&
		status != nil && (status.Code == http.StatusGatewayTimeout || status.Code == http.StatusInternalServerError && !strings.Contains(status.Message, "webhook"))
}

func isDeletion(event *auditv1.Event) bool { return strings.HasPrefix(event.Verb, "delete") }

func isDryRun(event *auditv1.Event) bool {
	// The API server ignores the query of a deletion that has a body.
	if isDeletion(event) && event.RequestObject != nil {
		var options metav1.DeleteOptions
		return json.Unmarshal(event.RequestObject.Raw, &options) == nil && len(options.DryRun) > 0
	}
	if event.ObjectRef.APIGroup == "" && event.ObjectRef.Subresource == "eviction" && event.RequestObject != nil {
		var eviction policyv1.Eviction
		if json.Unmarshal(event.RequestObject.Raw, &eviction) == nil && eviction.DeleteOptions != nil && len(eviction.DeleteOptions.DryRun) > 0 {
			return true
		}
	}
	address, err := url.ParseRequestURI(event.RequestURI)
	return err == nil && address.Query().Get("dryRun") == metav1.DryRunAll
}

func formatUser(event *auditv1.Event) string {
	if event.ImpersonatedUser != nil {
		return truncateText(event.ImpersonatedUser.Username + " (impersonated by " + event.User.Username + ")")
	}
	return truncateText(event.User.Username)
}

func formatRequest(event *auditv1.Event) string {
	target := event.ObjectRef
	resource := schema.GroupResource{Group: target.APIGroup, Resource: target.Resource}.String()
	request := strings.TrimSpace(event.Verb + " " + strings.TrimSuffix(resource+"/"+target.Subresource, "/") + " " + target.Name)
	if !isSuccessful(event) {
		request += " (outcome unknown)"
	}
	return truncateText(request)
}

// formatWriteID includes the time, because a client can choose the audit ID of its request.
func formatWriteID(event *auditv1.Event) string {
	return truncateText(fmt.Sprintf("%d %s", event.StageTimestamp.UnixMicro(), event.AuditID))
}

func truncateText(text string) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), api.MaxAuditTextBytes)], ""))
}

// writeChecker finds the foreign writes of one batch.
type writeChecker struct {
	*Receiver
	// liveOwnerships holds the namespaces that were read after the batch arrived. One that does not exist has nil.
	liveOwnerships map[string]*ownership
	// readError is the first failure to read a namespace. No further one is requested.
	readError error
}

// findForeignWrite returns nil unless event, for which isWrite holds, was certainly made across tenants.
func (c *writeChecker) findForeignWrite(ctx context.Context, event *auditv1.Event) (*api.ForeignWrite, error) {
	if event.ObjectRef.Namespace == "" {
		return nil, nil
	}
	// Impersonation hides neither a tenant behind the platform, nor the platform's proxy the tenant that it serves.
	for _, user := range []*authenticationv1.UserInfo{&event.User, event.ImpersonatedUser} {
		if user == nil || c.options.Identities.isPlatform(user) {
			continue
		}
		home, _, _ := serviceaccount.SplitUsername(user.Username) // home is empty for other users.
		// No change of an owner makes these writers foreign.
		if len(c.options.Identities.listTenants(user)) == 0 && (home == "" || home == event.ObjectRef.Namespace || slices.Contains(c.options.Mapping.SystemNamespaces, home)) {
			continue
		}
		// The watch of namespaces can lag, so a suspected write is checked again with their present state.
		changeCount := c.excused.countChanges()
		if write, isSuspected := c.compareOwners(event, user); write == nil && !isSuspected && c.excused.addWrite(event, user.Username, changeCount) {
			continue
		}
		if err := c.readNamespaces(ctx, home, event.ObjectRef.Namespace); err != nil {
			return nil, err
		}
		if write, _ := c.compareOwners(event, user); write != nil {
			return write, nil
		}
		c.excused.addWrite(event, user.Username, c.excused.countChanges())
	}
	return nil, nil
}

// compareOwners returns the write if user is foreign to every owner that the namespace may have had.
// isSuspected is set if that depends on a namespace which the watch has not delivered.
func (c *writeChecker) compareOwners(event *auditv1.Event, user *authenticationv1.UserInfo) (write *api.ForeignWrite, isSuspected bool) {
	at, namespace := event.StageTimestamp.Time, event.ObjectRef.Namespace
	tenants := c.options.Identities.listTenants(user)
	if home, _, err := serviceaccount.SplitUsername(user.Username); err == nil {
		homeOwners := c.listOwners(home, at)
		hasNoTenant := func(candidate owner) bool { return candidate.tenant == "" }
		if len(tenants) == 0 && (home == namespace || slices.ContainsFunc(homeOwners, hasNoTenant)) {
			return nil, false
		}
		isSuspected = len(homeOwners) == 0
		for _, candidate := range slices.DeleteFunc(homeOwners, hasNoTenant) {
			tenants = append(tenants, candidate.tenant)
		}
	}
	if len(tenants) == 0 {
		return nil, isSuspected
	}
	owners := c.listOwners(namespace, at)
	if len(owners) == 0 {
		return nil, true
	}
	if slices.ContainsFunc(owners, func(candidate owner) bool { return candidate == owner{} || slices.Contains(tenants, candidate.tenant) }) {
		return nil, false
	}
	return &api.ForeignWrite{
		ID:   formatWriteID(event),
		Time: at, User: formatUser(event), Tenant: truncateText(tenants[0]), Namespace: namespace, Owner: owners[0].tenant, Request: formatRequest(event),
	}, false
}

func (c *writeChecker) listOwners(namespace string, at time.Time) []owner {
	owners := c.owners.listOwners(namespace, at)
	live := c.liveOwnerships[namespace]
	switch {
	case live == nil:
		return owners
	case len(owners) == 0:
		return live.listOwners(at)
	}
	return append(owners, live.owner)
}

// readNamespaces uses a list, which the agent is permitted anyway.
func (c *writeChecker) readNamespaces(ctx context.Context, names ...string) error {
	for _, name := range names {
		if _, isRead := c.liveOwnerships[name]; isRead || name == "" {
			continue
		}
		if c.readError != nil {
			return c.readError
		}
		options := metav1.ListOptions{FieldSelector: fields.OneTermEqualSelector(metav1.ObjectNameField, name).String()}
		list, err := c.options.Client.Resource(commit.Namespaces.Resource).List(ctx, options)
		if err != nil {
			return fmt.Errorf("read namespace %s: %w", name, err)
		}
		c.liveOwnerships[name] = nil
		for index := range list.Items {
			if list.Items[index].Name == name {
				c.liveOwnerships[name] = new(c.owners.describeNamespace(&list.Items[index]))
			}
		}
	}
	return nil
}
