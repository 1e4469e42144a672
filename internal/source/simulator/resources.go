package simulator

import "github.com/to-harbor/plimsoll/action"

const (
	mebibyte = 1 << 20
	gibibyte = 1 << 30
)

// resources is a request, a usage or a capacity. For a device, compute is its first counter and pods is 0.
type resources struct{ compute, memory, pods int64 }

var nodeUnits = action.Units{{Key: "cpu", Value: action.UnitMilli}, {Key: "memory", Value: action.UnitBytes}}

func (r resources) add(other resources) resources {
	return resources{r.compute + other.compute, r.memory + other.memory, r.pods + other.pods}
}

func (r resources) subtract(other resources) resources {
	return resources{r.compute - other.compute, r.memory - other.memory, r.pods - other.pods}
}

func (r resources) scale(factor float64) resources {
	return resources{int64(float64(r.compute) * factor), int64(float64(r.memory) * factor), int64(float64(r.pods) * factor)}
}

func (r resources) raiseTo(floor resources) resources {
	return resources{max(r.compute, floor.compute), max(r.memory, floor.memory), max(r.pods, floor.pods)}
}

// roundUp rounds to whole CPUs and gibibytes.
func (r resources) roundUp() resources {
	return resources{(r.compute + 999) / 1000 * 1000, (r.memory + gibibyte - 1) / gibibyte * gibibyte, r.pods}
}

func (r resources) fitsIn(capacity resources) bool {
	return r.compute <= capacity.compute && r.memory <= capacity.memory && r.pods <= capacity.pods
}

func (r resources) toNodeAmounts() action.Amounts {
	return action.Amounts{{Name: "cpu", Value: r.compute}, {Name: "memory", Value: r.memory}, {Name: "pods", Value: r.pods}}
}

// podTemplate is what the pods of one workload have in common.
type podTemplate struct {
	namePrefix string
	requests   resources
	amounts    action.Amounts
}

var (
	workloadNames = []string{"api", "web", "worker", "ingest", "etl", "train", "infer", "notebook", "cache", "indexer", "build", "report"}
	cpuRequests   = []int64{50, 100, 100, 100, 200, 250, 250, 300, 500, 500, 750, 1000, 1000, 1500, 2000, 4000}
)

// newPodTemplates returns count templates, with the mean and the maximum of their requests.
func newPodTemplates(r *random, count int) (templates []podTemplate, mean, largest resources) {
	var total resources
	for range count {
		cpu := pickItem(r, cpuRequests)
		requests := resources{cpu, (1 + cpu*(1+r.Int64N(7))/64) * 64 * mebibyte, 1}
		prefix := r.generateName(r.generateName(pickItem(r, workloadNames)+"-")) + "-"
		templates = append(templates, podTemplate{prefix, requests, requests.toNodeAmounts()})
		total, largest = total.add(requests), largest.raiseTo(requests)
	}
	mean = total.scale(1 / float64(count))
	mean.pods = 1
	return templates, mean, largest
}
