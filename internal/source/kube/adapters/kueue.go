package adapters

import (
	"cmp"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/meta"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/quantity"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
)

// Cluster queues and cohorts are counters whose resources are named FLAVOR/RESOURCE.
const (
	kueueGroup          = "kueue.x-k8s.io"
	kueueQueuePrefix    = "kueue/clusterqueue/"
	kueueCohortPrefix   = "kueue/cohort/"
	kueueWorkloadPrefix = "kueue/"
)

// kueueAdmittedWorkloads has "namespace/name" of each Workload that holds quota.
var kueueAdmittedWorkloads = NewIndex[struct{}]("admitted Kueue workloads")

func init() {
	// Without the cohorts' own quotas, borrowing from them would look like an over-admission.
	register(Adapter{Name: "Kueue's queues", Rules: []api.Rule{api.RuleQueueExceeded}, Handlers: []Handler{
		OnCustomResource(commit.NewCustomKind(kueueGroup, "clusterqueues", "v1beta2", "v1beta1"), func(c *Context, queue *kueueQuotas) {
			emitKueueCounter(c, kueueQueuePrefix+queue.Name, cmp.Or(queue.Spec.CohortName, queue.Spec.Cohort), queue)
		}),
		OnCustomResource(commit.NewCustomKind(kueueGroup, "cohorts", "v1beta2", "v1beta1", "v1alpha1"), func(c *Context, cohort *kueueQuotas) {
			emitKueueCounter(c, kueueCohortPrefix+cohort.Name, cmp.Or(cohort.Spec.ParentName, cohort.Spec.Parent), cohort)
		}),
		OnCustomResource(commit.NewCustomKind(kueueGroup, "workloads", "v1beta2", "v1beta1"), handleKueueWorkload),
	}})
}

// kueueQuotas is a ClusterQueue or a Cohort. The field that names the parent depends on the kind and its version.
type kueueQuotas struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		CohortName     string `json:"cohortName"`
		Cohort         string `json:"cohort"`
		ParentName     string `json:"parentName"`
		Parent         string `json:"parent"`
		ResourceGroups []struct {
			Flavors []struct {
				Name      string `json:"name"`
				Resources []struct {
					Name           string           `json:"name"`
					NominalQuota   *boundedQuantity `json:"nominalQuota"`
					BorrowingLimit *boundedQuantity `json:"borrowingLimit"`
					LendingLimit   *boundedQuantity `json:"lendingLimit"`
				} `json:"resources"`
			} `json:"flavors"`
		} `json:"resourceGroups"`
	} `json:"spec"`
}

type kueuePodCount struct {
	Name  string `json:"name"`
	Count *int64 `json:"count"`
}

type kueueWorkload struct {
	metav1.ObjectMeta `json:"metadata"`
	Spec              struct {
		Active  *bool           `json:"active"`
		PodSets []kueuePodCount `json:"podSets"`
	} `json:"spec"`
	Status struct {
		Conditions      []metav1.Condition `json:"conditions"`
		ReclaimablePods []kueuePodCount    `json:"reclaimablePods"`
		Admission       struct {
			ClusterQueue      string `json:"clusterQueue"`
			PodSetAssignments []struct {
				Name          string                                  `json:"name"`
				Count         *int64                                  `json:"count"`
				Flavors       map[corev1.ResourceName]string          `json:"flavors"`
				ResourceUsage map[corev1.ResourceName]boundedQuantity `json:"resourceUsage"`
			} `json:"podSetAssignments"`
		} `json:"admission"`
	} `json:"status"`
}

func emitKueueCounter(c *Context, name, cohort string, object *kueueQuotas) {
	limits, borrowLimits, lendLimits := map[string]int64{}, map[string]int64{}, map[string]int64{}
	units := map[string]string{}
	for _, group := range object.Spec.ResourceGroups {
		for _, flavor := range group.Flavors {
			for _, quota := range flavor.Resources {
				key, unit := flavor.Name+"/"+quota.Name, getResourceUnit(quota.Name)
				units[key] = unit
				setAmount := func(amounts map[string]int64, value *boundedQuantity) {
					if value != nil {
						amounts[key] = quantity.ConvertToUnit(value.Quantity, unit)
					}
				}
				setAmount(limits, quota.NominalQuota)
				setAmount(borrowLimits, quota.BorrowingLimit)
				setAmount(lendLimits, quota.LendingLimit)
			}
		}
	}
	counter := &action.PutCounter{
		Family: action.FamilyCohort, Name: name, Units: action.NewLabels(units),
		Limits: action.NewAmounts(limits), BorrowLimits: action.NewAmounts(borrowLimits), LendLimits: action.NewAmounts(lendLimits),
	}
	if cohort != "" {
		counter.Parent = kueueCohortPrefix + cohort
	}
	c.Emit(counter)
}

// holdsQuota follows Kueue: an eviction alone frees nothing, and a deactivation does at once.
func (w *kueueWorkload) holdsQuota() bool {
	return w.Status.Admission.ClusterQueue != "" && (w.Spec.Active == nil || *w.Spec.Active) &&
		meta.IsStatusConditionTrue(w.Status.Conditions, "QuotaReserved") && !meta.IsStatusConditionTrue(w.Status.Conditions, "Finished")
}

func findKueuePodCount(counts []kueuePodCount, podSet string, defaultCount int64) int64 {
	index := slices.IndexFunc(counts, func(count kueuePodCount) bool { return count.Name == podSet })
	if index < 0 || counts[index].Count == nil {
		return defaultCount
	}
	return max(*counts[index].Count, 0)
}

func handleKueueWorkload(c *Context, workload *kueueWorkload) {
	if !workload.holdsQuota() {
		return
	}
	amounts := map[string]int64{}
	for _, assignment := range workload.Status.Admission.PodSetAssignments {
		specCount := findKueuePodCount(workload.Spec.PodSets, assignment.Name, 1)
		remainingCount := max(specCount-findKueuePodCount(workload.Status.ReclaimablePods, assignment.Name, 0), 0)
		admittedCount := specCount
		if assignment.Count != nil {
			admittedCount = *assignment.Count
		}
		for name, usage := range assignment.ResourceUsage {
			amount := quantity.ConvertToUnit(usage.Quantity, getResourceUnit(string(name)))
			if remainingCount < admittedCount {
				amount = amount / admittedCount * remainingCount
			}
			// Kueue accounts only for the resources that have a flavor.
			if flavor := assignment.Flavors[name]; flavor != "" {
				amounts[flavor+"/"+string(name)] += amount
			}
		}
	}
	charges := &action.PutCharges{
		Holder: kueueWorkloadPrefix + FormatKey(workload.Namespace, workload.Name), Namespace: workload.Namespace, Name: "workload " + workload.Name,
		Charges: []action.Charge{{Family: action.FamilyCohort, Counter: kueueQueuePrefix + workload.Status.Admission.ClusterQueue, Amounts: action.NewAmounts(amounts)}},
	}
	// A slice is admitted before the slice that it replaces has finished. A tenant can write the annotation, so it
	// must not reach into another namespace.
	replaced := workload.Annotations[kueueGroup+"/workload-slice-replacement-for"]
	if strings.HasPrefix(replaced, workload.Namespace+"/") && kueueWorkloadPrefix+replaced != charges.Holder {
		charges.DrawsFrom = kueueWorkloadPrefix + replaced
		if kueueAdmittedWorkloads.Has(c, replaced) {
			c.AddObjectGap("a Kueue workload is not charged beside the one that it claims to replace, in an annotation that a tenant can write")
		}
	}
	if keepsCharges(c) {
		// Kueue sets that annotation when it creates a slice, so a later edit frees nothing.
		charges.Record = hashRecord(charges.DrawsFrom)
	}
	kueueAdmittedWorkloads.Publish(c, FormatKey(workload.Namespace, workload.Name), struct{}{})
	c.Emit(charges)
}
