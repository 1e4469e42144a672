package adapters

import (
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	resourcev1 "k8s.io/api/resource/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	resourcehelper "k8s.io/component-helpers/resource"
	storagehelpers "k8s.io/component-helpers/storage/volume"
	"k8s.io/utils/ptr"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/quantity"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// objectKindLabel is among the scopes of each object, and names its kind. Every other scope applies to one kind.
const objectKindLabel = "kind"

// namespaceQuotas maps a namespace to the quotas that its objects are charged to.
var namespaceQuotas = NewIndex[quotaSelection]("namespace quotas")

// quotaSelection says what is charged to a counter. It lacks the limits, so that a change of one restates no charge.
type quotaSelection struct {
	counter string
	// keys lists the limited keys.
	keys []string
	// scopes matches the scopes of the objects that are charged.
	scopes action.Selector
	// creationSeconds is the Unix time of a ResourceQuota's creation, or 0 for any other counter.
	creationSeconds int64
}

// checkedQuotaKeys matches the keys, as normalizeQuotaKey returns them, that an adapter of this package charges.
var checkedQuotaKeys = regexp.MustCompile(`^(pods|persistentvolumeclaims|requests\..+|limits\.(cpu|memory|ephemeral-storage)` +
	`|count/(pods|persistentvolumeclaims|resourceclaims\.resource\.k8s\.io)` +
	`|.+\.deviceclass\.resource\.k8s\.io/devices|.+\.storageclass\.storage\.k8s\.io/(requests\.storage|persistentvolumeclaims))$`)

func init() {
	register(Adapter{Name: "resource quotas", Rules: []api.Rule{api.RuleQuotaExceeded}, Handlers: []Handler{
		OnObject(commit.ResourceQuotas, adaptQuota),
		OnObject(commit.Pods, chargePodToQuotas),
	}})
	register(Adapter{Name: "storage quotas", PartialRules: []api.Rule{api.RuleQuotaExceeded}, Handlers: []Handler{OnObject(commit.PersistentVolumeClaims, chargeVolumeClaimToQuotas)}})
}

func adaptQuota(c *Context, quota *corev1.ResourceQuota) {
	if selection, isCopy := findCapsuleQuota(c, quota); isCopy {
		// Capsule keeps rewriting the limits of a copy, so only those of its Tenant mean anything.
		namespaceQuotas.Publish(c, quota.Namespace, selection)
	} else if len(quota.Status.Hard) > 0 {
		// Admission enforces status.hard, which the quota controller copies from spec.hard later.
		selection = emitQuotaCounter(c, FormatKey(quota.Namespace, quota.Name), quota.Status.Hard, &quota.Spec)
		selection.creationSeconds = quota.CreationTimestamp.Unix()
		namespaceQuotas.Publish(c, quota.Namespace, selection)
	}
}

// emitQuotaCounter emits a counter with the limits hard and the scopes of spec, and states a gap for each key that
// nothing charges.
func emitQuotaCounter(c *Context, name string, hard corev1.ResourceList, spec *corev1.ResourceQuotaSpec) quotaSelection {
	limits, units := map[string]int64{}, map[string]string{}
	for _, written := range slices.Sorted(maps.Keys(hard)) {
		key, limit := normalizeQuotaKey(written), quantity.ConvertToUnit(hard[written], action.UnitMilli)
		isTooLarge := limit == math.MaxInt64
		if isTooLarge || !checkedQuotaKeys.MatchString(key) && !claimedQuotaKeys.Has(c, key) {
			c.AddExampleGap("some quota keys are not checked", key)
		}
		if lowest, isListed := limits[key]; !isTooLarge && (!isListed || limit < lowest) {
			limits[key], units[key] = limit, getThousandthsUnit(hard[written].Format == resource.BinarySI)
		}
	}
	c.Emit(&action.PutCounter{Family: action.FamilyQuota, Name: name, Limits: action.NewAmounts(limits), Units: action.NewLabels(units)})
	return quotaSelection{counter: name, keys: slices.Sorted(maps.Keys(limits)), scopes: convertScopes(spec)}
}

// normalizeQuotaKey returns "requests.cpu" for its alias "cpu", and so on.
func normalizeQuotaKey(name corev1.ResourceName) string {
	if isComputeResource(name) || strings.HasPrefix(string(name), corev1.ResourceHugePagesPrefix) {
		return corev1.DefaultResourceRequestsPrefix + string(name)
	}
	return string(name)
}

func isComputeResource(name corev1.ResourceName) bool {
	return name == corev1.ResourceCPU || name == corev1.ResourceMemory || name == corev1.ResourceEphemeralStorage
}

func convertScopes(spec *corev1.ResourceQuotaSpec) (selector action.Selector) {
	var requirements []corev1.ScopedResourceSelectorRequirement
	for _, scope := range spec.Scopes {
		requirements = append(requirements, corev1.ScopedResourceSelectorRequirement{ScopeName: scope, Operator: corev1.ScopeSelectorOpExists})
	}
	if spec.ScopeSelector != nil {
		requirements = append(requirements, spec.ScopeSelector.MatchExpressions...)
	}
	for _, requirement := range requirements {
		kind := commit.Pods
		if requirement.ScopeName == corev1.ResourceQuotaScopeVolumeAttributesClass {
			kind = commit.PersistentVolumeClaims
		}
		selector.MatchExpressions = append(selector.MatchExpressions,
			action.Expression{Key: objectKindLabel, Operator: action.OperatorIn, Values: []string{kind.String()}},
			action.Expression{Key: string(requirement.ScopeName), Operator: action.Operator(requirement.Operator), Values: requirement.Values})
	}
	return selector
}

// quotaUsage is what one object charges, in thousandths.
type quotaUsage map[string]int64

func (u quotaUsage) addQuantity(key string, amount resource.Quantity) {
	if !amount.IsZero() {
		u[key] = quantity.TruncateToUnit(amount, action.UnitMilli)
	}
}

func (u quotaUsage) addCount(key string, count int64) {
	u.addQuantity(key, *resource.NewQuantity(count, resource.DecimalSI))
}

// emitQuotaCharges emits holder with the charges of usage to each quota of its namespace whose selector matches one of scopes.
func emitQuotaCharges(c *Context, holder *action.PutCharges, usage quotaUsage, scopes ...action.Labels) {
	addQuotaCharges(c, holder, usage, scopes...)
	emitCharges(c, holder)
}

// addQuotaCharges adds those charges to holder, and returns the lowest creationSeconds of the charged quotas.
func addQuotaCharges(c *Context, holder *action.PutCharges, usage quotaUsage, scopes ...action.Labels) (firstCreationSeconds int64) {
	firstCreationSeconds = math.MaxInt64
	for _, quota := range namespaceQuotas.List(c, holder.Namespace) {
		isListed := slices.ContainsFunc(holder.Charges, func(charge action.Charge) bool { return charge.Counter == quota.counter })
		if isListed || !slices.ContainsFunc(scopes, quota.scopes.Matches) {
			continue
		}
		charge := action.Charge{Family: action.FamilyQuota, Counter: quota.counter}
		for _, key := range quota.keys {
			if usage[key] > 0 {
				charge.Amounts = append(charge.Amounts, action.Amount{Name: key, Value: usage[key]})
			}
		}
		if len(charge.Amounts) > 0 {
			holder.Charges = append(holder.Charges, charge)
			firstCreationSeconds = min(firstCreationSeconds, quota.creationSeconds)
		}
	}
	return firstCreationSeconds
}

// emitPodQuotaCharges charges usage to the quotas that apply to pod, and emits holder.
func emitPodQuotaCharges(c *Context, pod *corev1.Pod, holder *action.PutCharges, usage quotaUsage) {
	firstCreationSeconds := addQuotaCharges(c, holder, usage, action.NewLabels(listPodScopes(pod)))
	if len(holder.Charges) == 0 && holder.Pod != "" {
		// The ledger would otherwise keep the charges to a quota whose scopes no longer match.
		c.Emit(holder)
		return
	}
	if len(holder.Charges) == 0 || pod.Generation > 1 || pod.CreationTimestamp.IsZero() || pod.CreationTimestamp.Unix() >= firstCreationSeconds {
		emitCharges(c, holder)
		return
	}
	// The spec is older than each of its quotas, so a snapshot must not blame it. A commit's order is exact, and needs no times.
	holder.Existing = true
	c.Contribute(Contribution{Body: holder, Restate: func(_ Contribution, isOwnCommit bool) action.Body {
		restated := *holder
		restated.Existing = !isOwnCommit
		return &restated
	}})
}

func chargePodToQuotas(c *Context, pod *corev1.Pod) {
	if !namespaceQuotas.Has(c, pod.Namespace) {
		return
	}
	usage := quotaUsage{}
	if !isFinished(pod) && !hasOutlastedGracePeriod(c, pod) {
		usage = computePodUsage(pod)
	}
	publishExtendedUsage(c, pod, usage)
	usage.addCount("count/pods", 1)
	emitPodQuotaCharges(c, pod, newPodHolder(pod, "quota"), usage)
}

// hasOutlastedGracePeriod reports whether Kubernetes may have stopped charging a deleted pod, as on an unreachable node.
func hasOutlastedGracePeriod(c *Context, pod *corev1.Pod) bool {
	return pod.DeletionTimestamp != nil && pod.DeletionGracePeriodSeconds != nil &&
		c.State.HasClockReached(pod.DeletionTimestamp.Unix()+min(*pod.DeletionGracePeriodSeconds, math.MaxInt32))
}

// computePodUsage returns what Kubernetes charges for a live pod, except for count/pods.
func computePodUsage(pod *corev1.Pod) quotaUsage {
	usage := quotaUsage{}
	usage.addCount(string(corev1.ResourcePods), 1)
	// Admission charges a resize when it is requested, and frees a decrease when the kubelet has applied it.
	options := resourcehelper.PodResourcesOptions{UseStatusResources: true}
	for name, amount := range resourcehelper.PodRequests(copyForSumming(pod), options) {
		if !isExtendedResource(name) || isChargedExtendedResource(name) {
			usage.addQuantity(corev1.DefaultResourceRequestsPrefix+string(name), amount)
		}
	}
	for name, amount := range resourcehelper.PodLimits(copyForSumming(pod), options) {
		if isComputeResource(name) {
			usage.addQuantity("limits."+string(name), amount)
		}
	}
	return usage
}

// isChargedExtendedResource reports whether quotas count name. They skip Kubernetes' own domain, except for device classes.
func isChargedExtendedResource(name corev1.ResourceName) bool {
	return !strings.Contains(string(name), corev1.ResourceDefaultNamespacePrefix) || strings.HasPrefix(string(name), resourcev1.ResourceDeviceClassPrefix)
}

func listPodScopes(pod *corev1.Pod) map[string]string {
	scopes := map[string]string{objectKindLabel: commit.Pods.String()}
	addScope := func(isInFirst bool, first, second corev1.ResourceQuotaScope) {
		if !isInFirst {
			first = second
		}
		scopes[string(first)] = ""
	}
	addScope(pod.Spec.ActiveDeadlineSeconds != nil, corev1.ResourceQuotaScopeTerminating, corev1.ResourceQuotaScopeNotTerminating)
	// The API server sets the class when it creates the pod, and keeps it.
	addScope(pod.Status.QOSClass == corev1.PodQOSBestEffort, corev1.ResourceQuotaScopeBestEffort, corev1.ResourceQuotaScopeNotBestEffort)
	if pod.Spec.PriorityClassName != "" {
		scopes[string(corev1.ResourceQuotaScopePriorityClass)] = pod.Spec.PriorityClassName
	}
	if hasCrossNamespaceAffinity(pod.Spec.Affinity) {
		scopes[string(corev1.ResourceQuotaScopeCrossNamespacePodAffinity)] = ""
	}
	return scopes
}

func hasCrossNamespaceAffinity(affinity *corev1.Affinity) bool {
	if affinity == nil {
		return false
	}
	attraction, repulsion := ptr.Deref(affinity.PodAffinity, corev1.PodAffinity{}), ptr.Deref(affinity.PodAntiAffinity, corev1.PodAntiAffinity{})
	terms := slices.Concat(attraction.RequiredDuringSchedulingIgnoredDuringExecution, repulsion.RequiredDuringSchedulingIgnoredDuringExecution)
	for _, weighted := range slices.Concat(attraction.PreferredDuringSchedulingIgnoredDuringExecution, repulsion.PreferredDuringSchedulingIgnoredDuringExecution) {
		terms = append(terms, weighted.PodAffinityTerm)
	}
	return slices.ContainsFunc(terms, func(term corev1.PodAffinityTerm) bool {
		return len(term.Namespaces) > 0 || term.NamespaceSelector != nil
	})
}

func chargeVolumeClaimToQuotas(c *Context, claim *corev1.PersistentVolumeClaim) {
	if !namespaceQuotas.Has(c, claim.Namespace) {
		return
	}
	storage := claim.Spec.Resources.Requests.Storage().DeepCopy()
	if allocated := claim.Status.AllocatedResources.Storage(); allocated.Cmp(storage) > 0 {
		storage = allocated.DeepCopy()
	}
	storage.RoundUp(0)
	prefixes := []string{""}
	if class := storagehelpers.GetPersistentVolumeClaimClass(claim); class != "" {
		prefixes = append(prefixes, class+".storageclass.storage.k8s.io/")
	}
	usage := quotaUsage{}
	usage.addCount("count/persistentvolumeclaims", 1)
	for _, prefix := range prefixes {
		usage.addCount(prefix+string(corev1.ResourcePersistentVolumeClaims), 1)
		usage.addQuantity(prefix+string(corev1.ResourceRequestsStorage), storage)
	}
	emitQuotaCharges(c, newObjectHolder(claim, "volume claim", "quota"), usage, listVolumeClaimScopes(claim)...)
}

// listVolumeClaimScopes returns the scopes of claim for each attributes class that it has or is changing to.
func listVolumeClaimScopes(claim *corev1.PersistentVolumeClaim) (scopes []action.Labels) {
	labels := map[string]string{objectKindLabel: commit.PersistentVolumeClaims.String()}
	for _, class := range []string{
		ptr.Deref(claim.Spec.VolumeAttributesClassName, ""), ptr.Deref(claim.Status.CurrentVolumeAttributesClassName, ""),
		ptr.Deref(claim.Status.ModifyVolumeStatus, corev1.ModifyVolumeStatus{}).TargetVolumeAttributesClassName,
	} {
		if class != "" {
			labels[string(corev1.ResourceQuotaScopeVolumeAttributesClass)] = class
			scopes = append(scopes, action.NewLabels(labels))
		}
	}
	if len(scopes) == 0 {
		return []action.Labels{action.NewLabels(labels)}
	}
	return scopes
}
