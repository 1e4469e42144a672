package simulator

import (
	"fmt"
	"math"
)

// topology is the hardware, the tenants and the demand of a cluster.
type topology struct {
	// nodes and tenants are ordered by decreasing traffic.
	nodes         []*node
	nodeWeights   zipf
	tenants       []*tenant
	tenantWeights zipf
	gpuPools      []*pool
	fabricPool    *pool
	classes       []*workloadClass
	templates     []podTemplate
	// meanRequests and maxRequests summarize templates.
	meanRequests, maxRequests resources
	// desiredPodCount is the sum of the classes' podCount, and runningPodCount that of the nodes' runningPods.
	desiredPodCount, runningPodCount int
}

const (
	minNodeCount   = 6
	minTenantCount = 3
	// clustersPerTenant is the mean number of clusters in which a tenant has namespaces.
	clustersPerTenant = 3
	// One node in dedicatedNodePeriod is dedicated to a tenant.
	dedicatedNodePeriod = 30
	nodeZipfExponent    = 0.8
	// nodeHeadroom and fabricHeadroom are ratios of capacity to demand.
	nodeHeadroom   = 1.12
	fabricHeadroom = 0.99
	maxFabricLinks = 4
)

var (
	nodeKinds = []deviceKind{
		noDevice, partitionedGPU, sharedGPU, noDevice, wholeGPU, noDevice, partitionedGPU, noDevice, noDevice, noDevice,
	}
	claimsPerGPU = map[deviceKind]float64{partitionedGPU: 3.5, sharedGPU: 3.7, wholeGPU: 0.95}
	tenantNames  = []string{
		"acme", "globex", "initech", "umbrella", "hooli", "northwind", "contoso", "fabrikam",
		"tyrell", "soylent", "cyberdyne", "aperture", "vandelay", "monarch", "oceanic", "weyland",
	}
)

func newTopology(c *Cluster) *topology {
	t := &topology{}
	nodeCount := max(minNodeCount, int(math.Round(float64(c.config.NodeCount)*c.Weight)))
	t.templates, t.meanRequests, t.maxRequests = newPodTemplates(c.random, 2*nodeCount)
	t.addTenants(c)
	t.addNodes(c, nodeCount)
	t.assignQuotas(c.random)
	return t
}

// addTenants picks the cluster's tenants from the fleet's. Their order of size is the same in every cluster.
func (t *topology) addTenants(c *Cluster) {
	fleetCount := max(minTenantCount, c.config.TenantCount)
	count := min(fleetCount, max(minTenantCount, int(clustersPerTenant*float64(fleetCount)*c.Weight)))
	for index := 0; len(t.tenants) < count; index++ {
		if c.random.IntN(fleetCount-index) >= count-len(t.tenants) {
			continue
		}
		name := c.config.ClusterPrefix + tenantNames[index%len(tenantNames)]
		if index >= len(tenantNames) {
			name = fmt.Sprintf("%s-%d", name, index/len(tenantNames))
		}
		t.tenants = append(t.tenants, &tenant{name: name})
	}
	t.tenantWeights = newZipf(count, 1)
}

func (t *topology) addNodes(c *Cluster, count int) {
	for kind := range fabricLink {
		t.classes = append(t.classes, &workloadClass{nodes: &nodeGroup{}, device: kind})
	}
	dedicated := &workloadClass{nodes: &nodeGroup{tenant: t.tenants[1]}}
	t.classes = append(t.classes, dedicated)
	layouts, demands := map[hardware]*layout{}, map[*workloadClass]float64{}
	for index := range count {
		class := t.classes[nodeKinds[index%len(nodeKinds)]]
		if index%dedicatedNodePeriod == minNodeCount-1 {
			class = dedicated
		}
		added := &node{name: formatNodeName(index), group: class.nodes}
		t.nodes = append(t.nodes, added)
		podCount, headroom := float64(c.config.PodsPerNode), nodeHeadroom
		if class.device != noDevice {
			spec := generateGPUHardware(c, class.device)
			if layouts[spec] == nil {
				layouts[spec] = newLayout(spec)
			}
			t.gpuPools = append(t.gpuPools, newPool(gpuDriverName+"/"+added.name, layouts[spec], added, class))
			podCount, headroom = claimsPerGPU[class.device]*float64(spec.unitCount), 3
		}
		demands[class] += podCount
		added.capacity = t.meanRequests.scale(podCount * headroom).raiseTo(t.maxRequests).roundUp()
		added.capacity.pods = max(110, 2*int64(podCount))
	}
	for _, class := range t.classes {
		class.podCount = int(math.Ceil(demands[class]))
		t.desiredPodCount += class.podCount
	}
	t.nodeWeights = newZipf(count, nodeZipfExponent)
	t.addFabric(c.config.FabricFraction)
}

func formatNodeName(index int) string { return fmt.Sprintf("node-%05d", index) }

func generateGPUHardware(c *Cluster, kind deviceKind) hardware {
	spec := hardware{kind, max(1, c.config.MaxGPUsPerNode>>c.random.IntN(3)), resources{1000, 40 * gibibyte << c.random.IntN(2), 0}}
	if kind == partitionedGPU {
		spec.unitCapacity.compute = partitionedGPUCompute
	}
	return spec
}

// addFabric gives fraction of the general pods a claim on a few cluster-wide links that barely hold them all.
func (t *topology) addFabric(fraction float64) {
	general := t.classes[noDevice]
	class := &workloadClass{nodes: general.nodes, device: fabricLink, podCount: int(fraction * float64(general.podCount))}
	general.podCount -= class.podCount
	t.classes = append(t.classes, class)
	linkCount := min(maxFabricLinks, 1+class.podCount/1000)
	capacity := meanFabricShare.scale(fabricHeadroom * float64(max(1, class.podCount)) / float64(linkCount)).roundUp()
	t.fabricPool = newPool("net.example.com/fabric", newLayout(hardware{fabricLink, linkCount, capacity}), nil, class)
}

func newPool(name string, l *layout, host *node, class *workloadClass) *pool {
	return &pool{
		name: name, layout: l, node: host, class: class, holdCounts: make([]int32, len(l.devices)),
		allocator: poolView{holdCounts: make([]int32, len(l.devices)), unitUsage: make([]resources, l.unitCount)},
	}
}

// assignQuotas gives each tenant 1 to 1.6 times its mean usage, so that some tenants run at their limit.
func (t *topology) assignQuotas(r *random) {
	for rank, owner := range t.tenants {
		podCount := t.tenantWeights.getWeight(rank) * float64(t.desiredPodCount) * (1 + 0.6*r.Float64())
		for _, class := range t.classes {
			if class.nodes.tenant == owner {
				podCount += 2 * float64(class.podCount)
			}
		}
		owner.quota = t.meanRequests.scale(podCount).add(t.maxRequests).roundUp()
	}
}

func (c *Cluster) pickTenant() *tenant {
	return c.topology.tenants[c.topology.tenantWeights.sample(c.random)]
}

func (c *Cluster) pickNode() *node { return c.topology.nodes[c.topology.nodeWeights.sample(c.random)] }
