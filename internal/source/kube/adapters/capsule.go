package adapters

import (
	"cmp"
	"fmt"
	"strconv"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

const (
	capsuleGroup = "capsule.clastix.io"
	// capsuleIndexLabel is the position, in its Tenant's list, of the item that a ResourceQuota is a copy of.
	capsuleIndexLabel = "capsule.clastix.io/resource-quota"
	// capsuleNewTenantLabel replaces CapsuleTenantLabel on the copies from Capsule 0.13.
	capsuleNewTenantLabel = "projectcapsule.dev/tenant"
)

// capsuleQuotas maps a Tenant to the quotas that limit all its namespaces together.
var capsuleQuotas = NewIndex[quotaSelection]("Capsule quotas")

type capsuleTenant struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		ResourceQuotas struct {
			Scope string                     `json:"scope"`
			Items []corev1.ResourceQuotaSpec `json:"items"`
		} `json:"resourceQuotas"`
	} `json:"spec"`
}

func init() {
	handlers := []Handler{
		OnCustomResource(commit.NewCustomKind(capsuleGroup, "tenants", "v1beta1", "v1beta2"), adaptCapsuleTenant),
		// The limits apply to a new namespace before Capsule has copied them to it.
		OnObject(commit.Namespaces, func(c *Context, namespace *corev1.Namespace) {
			for _, selection := range capsuleQuotas.List(c, namespace.Labels[CapsuleTenantLabel]) {
				namespaceQuotas.Publish(c, namespace.Name, selection)
			}
		}),
	}
	register(Adapter{Name: "Capsule's tenant quotas", PartialRules: []api.Rule{api.RuleQuotaExceeded}, Handlers: handlers})
	var gapHandlers []Handler
	for _, plural := range []string{"customquotas", "globalcustomquotas", "globalresourcequotas", "resourcepools"} {
		kind := commit.NewCustomKind(capsuleGroup, plural)
		gapHandlers = append(gapHandlers, OnObject(kind, func(c *Context, _ commit.Object) {
			c.AddGap(fmt.Sprintf("the limits of Capsule's %s are checked only as far as it copies them to ResourceQuotas", kind))
		}))
	}
	register(Adapter{Name: "Capsule's other quotas", Handlers: gapHandlers})
}

func adaptCapsuleTenant(c *Context, tenant *capsuleTenant) {
	// With this scope each copy is an ordinary ResourceQuota.
	if tenant.Spec.ResourceQuotas.Scope == "Namespace" {
		return
	}
	for index, item := range tenant.Spec.ResourceQuotas.Items {
		capsuleQuotas.Publish(c, tenant.Name, emitQuotaCounter(c, formatCapsuleCounter(tenant.Name, strconv.Itoa(index)), item.Hard, &item))
	}
}

// findCapsuleQuota returns the tenant-wide quota that quota is a copy of.
func findCapsuleQuota(c *Context, quota *corev1.ResourceQuota) (selection quotaSelection, found bool) {
	if index, isCopy := quota.Labels[capsuleIndexLabel]; isCopy {
		tenant := cmp.Or(quota.Labels[capsuleNewTenantLabel], quota.Labels[CapsuleTenantLabel])
		for _, selection := range capsuleQuotas.List(c, tenant) {
			if selection.counter == formatCapsuleCounter(tenant, index) {
				return selection, true
			}
		}
	}
	return quotaSelection{}, false
}

// formatCapsuleCounter returns a name with two slashes, so that it differs from that of every ResourceQuota.
func formatCapsuleCounter(tenant, index string) string { return "capsule/" + tenant + "/" + index }
