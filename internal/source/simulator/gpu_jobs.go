package simulator

import (
	"fmt"

	"github.com/to-harbor/plimsoll/action"
)

// gpuJobs stands for a queue controller, which admits jobs to queues that borrow from one cohort, and a scheduler,
// which gives each admitted job a fraction of one GPU.
type gpuJobs struct {
	*Cluster
	cards  []*card
	queues []*jobQueue
	// cohortQuota is the sum of the queues' quotas, and cohortUsage is what the queue controller has counted of it.
	cohortQuota, cohortUsage int64
	// admissions delivers admitted jobs to the scheduler, and completions finished ones to both controllers.
	admissions, completions *watch[*gpuJob]
	runningJobs             []*gpuJob
}

type card struct {
	counter, node string
	// usage is what the scheduler has counted.
	usage int64
}

type jobQueue struct {
	counter string
	tenant  *tenant
	// limit is the quota plus the borrowing limit, and usage is what the queue controller has counted.
	limit, usage int64
}

type gpuJob struct {
	uid, name string
	queue     *jobQueue
	memory    int64
	// card is nil until the job is placed.
	card                                 *card
	admissionIndex, podIndex, shareIndex objectIndex
}

const (
	gpuMemoryResource = "gpu-memory"
	gpuShareResource  = "example.com/gpu-shares"
	cardMemory        = 40 * gibibyte
	cardsPerNode      = 4
	// The cluster gets one more node with fractional GPUs for each fractionalNodePeriod of its other nodes.
	fractionalNodePeriod = 10
	// placementAttempts is the number of cards that the scheduler tries for a job.
	placementAttempts = 8
)

var (
	queueWriter     = writer{actor: "queue-controller"}
	fractionWriter  = writer{actor: "fractional-gpu-scheduler"}
	gpuMemoryUnits  = action.Units{{Key: gpuMemoryResource, Value: action.UnitBytes}}
	gpuShareRequest = action.Amounts{{Name: gpuShareResource, Value: 1}}
)

func newGPUMemory(bytes int64) action.Amounts {
	return action.Amounts{{Name: gpuMemoryResource, Value: bytes}}
}

func startGPUJobs(c *Cluster) {
	g := &gpuJobs{Cluster: c}
	for index := range 1 + len(c.topology.nodes)/fractionalNodePeriod {
		g.registerNode(fmt.Sprintf("fractional-%05d", index))
	}
	for rank, owner := range c.topology.tenants {
		g.createQueue(owner, c.topology.tenantWeights.getWeight(rank))
	}
	g.admissions = newWatch(c, schedulerLag, g.placeJob)
	g.completions = newWatch(c, schedulerLag, g.observeCompletion)
	c.runAtRate(c.config.GPUJobRate, g.submitJob)
	c.runAtRate(c.config.Bugs[BugForgottenCard], g.forgetCard)
	c.runAtRate(c.config.Bugs[BugForgottenBorrowing], g.forgetQueue)
}

func (g *gpuJobs) registerNode(name string) {
	// A node has more shares than its memory can serve, as with real fractional schedulers.
	changes := []change{{new(objectIndex), &action.PutNode{Name: name, Capacity: action.Amounts{{Name: gpuShareResource, Value: 1 << 20}}}}}
	for index := range cardsPerNode {
		added := &card{counter: fmt.Sprintf("%s/gpu-%d", name, index), node: name}
		g.cards = append(g.cards, added)
		changes = append(changes, change{new(objectIndex), &action.PutCounter{
			Family: action.FamilyDevice, Name: added.counter, Node: name, Limits: newGPUMemory(cardMemory), Units: gpuMemoryUnits,
		}})
	}
	g.store.putObjects(fractionWriter, changes...)
}

// createQueue gives a tenant its share of nine tenths of the cards, and lets it borrow as much again.
func (g *gpuJobs) createQueue(owner *tenant, share float64) {
	quota := max(1, int64(0.9*share*float64(len(g.cards)*cardMemory/gibibyte))) * gibibyte
	added := &jobQueue{counter: "queue/" + owner.name, tenant: owner, limit: 2 * quota}
	g.queues = append(g.queues, added)
	g.cohortQuota += quota
	g.store.putObject(new(objectIndex), queueWriter, &action.PutCounter{
		Family: action.FamilyCohort, Name: added.counter, Parent: "cohort",
		Limits: newGPUMemory(quota), BorrowLimits: newGPUMemory(quota), Units: gpuMemoryUnits,
	})
}

// submitJob admits a new job if it fits. Otherwise a running job finishes, so the queues stay nearly full.
func (g *gpuJobs) submitJob() {
	job := &gpuJob{queue: g.queues[g.topology.tenantWeights.sample(g.random)], memory: (1 + g.random.Int64N(16)) * gibibyte}
	if job.queue.usage+job.memory > job.queue.limit || g.cohortUsage+job.memory > g.cohortQuota {
		g.finishRandomJob()
		return
	}
	job.uid, job.name = g.random.generateUID(), g.random.generateName("job-")
	g.countAdmission(job.queue, job.memory)
	g.store.putObject(&job.admissionIndex, queueWriter, job.newCharges("workload", action.FamilyCohort, job.queue.counter))
	g.admissions.send(job)
}

func (g *gpuJobs) countAdmission(target *jobQueue, memory int64) {
	target.usage += memory
	g.cohortUsage += memory
}

func (j *gpuJob) newCharges(kind string, family action.Family, counter string) *action.PutCharges {
	return &action.PutCharges{
		Holder: kind + "/" + j.uid, Namespace: j.queue.tenant.namespaces[0].name, Name: kind + " " + j.name,
		Charges: []action.Charge{{Family: family, Counter: counter, Amounts: newGPUMemory(j.memory)}},
	}
}

// placeJob binds the pod of a job together with its share. A job that finds no card fails.
func (g *gpuJobs) placeJob(job *gpuJob) {
	for range placementAttempts {
		if candidate := pickItem(g.random, g.cards); candidate.usage+job.memory <= cardMemory {
			job.card = candidate
			break
		}
	}
	if job.card == nil {
		g.finishJob(job)
		return
	}
	job.card.usage += job.memory
	share := job.newCharges("pod", action.FamilyDevice, job.card.counter)
	binding := &action.Bind{Pod: job.uid, Namespace: share.Namespace, Name: job.name, Node: job.card.node, Requests: gpuShareRequest}
	g.store.putObjects(fractionWriter, change{&job.podIndex, binding}, change{&job.shareIndex, share})
	g.runningJobs = append(g.runningJobs, job)
}

func (g *gpuJobs) finishRandomJob() {
	if len(g.runningJobs) > 0 {
		index := g.random.IntN(len(g.runningJobs))
		g.finishJob(g.runningJobs[index])
		g.runningJobs = removeUnordered(g.runningJobs, index)
	}
}

func (g *gpuJobs) finishJob(job *gpuJob) {
	if job.card != nil {
		g.store.deleteObjects(writer{actor: "kubelet"}, &job.podIndex, &job.shareIndex)
	}
	g.store.deleteObject(&job.admissionIndex, queueWriter, &action.DeleteCharges{Holder: "workload/" + job.uid})
	g.completions.send(job)
}

func (g *gpuJobs) observeCompletion(job *gpuJob) {
	g.countAdmission(job.queue, -job.memory)
	if job.card != nil {
		job.card.usage -= job.memory
	}
}

// forgetCard makes the scheduler count a card as empty until its next resynchronization.
func (g *gpuJobs) forgetCard() {
	forgotten := pickItem(g.random, g.cards)
	usage := max(0, forgotten.usage)
	forgotten.usage -= usage
	g.timer.send(func() { forgotten.usage += usage })
}

// forgetQueue makes the queue controller drop a queue's usage until its next resynchronization.
func (g *gpuJobs) forgetQueue() {
	forgotten := g.queues[g.topology.tenantWeights.sample(g.random)]
	usage := max(0, forgotten.usage)
	g.countAdmission(forgotten, -usage)
	g.timer.send(func() { g.countAdmission(forgotten, usage) })
}
