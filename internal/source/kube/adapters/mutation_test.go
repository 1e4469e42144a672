package adapters_test

import (
	"fmt"
	"maps"
	"path/filepath"
	goruntime "runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"pgregory.net/rapid"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

const (
	// maxMutatedBytes is about what etcd stores for one object.
	maxMutatedBytes = 1536 << 10
	// maxAllocatedBytes bounds what the mapping of one commit allocates, which stands for its time too.
	maxAllocatedBytes = 512 << 20
)

// seedObject is a valid object, with the commits of its script that precede it.
type seedObject struct {
	object    commit.Object
	preceding []scriptStep
}

// listSeedObjects returns the objects of the scripts by kind.
func listSeedObjects(t *testing.T) map[string][]seedObject {
	paths, err := filepath.Glob("testdata/scripts/*.txt")
	require.NoError(t, err)
	seeds := map[string][]seedObject{}
	for _, path := range append(paths, "testdata/further-kinds.txt") {
		for _, s := range readScripts(t, path) {
			for index, step := range s.steps {
				if step.operation == "put" {
					name := kubetest.FindKind(step.object).String()
					seeds[name] = append(seeds[name], seedObject{step.object, s.steps[:index]})
				}
			}
		}
	}
	return seeds
}

// field is one value in the tree of an object.
type field struct {
	value    any
	setValue func(any)
}

func listFields(value any) (fields []field) {
	switch typed := value.(type) {
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(typed)) {
			// The API server assigns or validates these, and they identify the object.
			if !slices.Contains([]string{"apiVersion", "kind", "namespace", "uid", "resourceVersion"}, key) && typed[key] != nil {
				fields = append(append(fields, field{typed[key], func(next any) { typed[key] = next }}), listFields(typed[key])...)
			}
		}
	case []any:
		for index := range typed[:min(len(typed), 3)] {
			fields = append(append(fields, field{typed[index], func(next any) { typed[index] = next }}), listFields(typed[index])...)
		}
	}
	return fields[:min(len(fields), 200)]
}

func mutateText(t *rapid.T, text string) string {
	position := rapid.IntRange(0, len(text)).Draw(t, "position")
	switch rapid.IntRange(0, 3).Draw(t, "text mutation") {
	case 0:
		return text[:position] + rapid.SampledFrom([]string{"\n", `\n`, "\x00", "\xff", "/", ",", ";", ":", `"`, "*.", "-"}).Draw(t, "inserted") + text[position:]
	case 1:
		return text[:position] + strings.Repeat(rapid.SampledFrom([]string{"x", "a.", "/a", "!", "(", "[", "9"}).Draw(t, "padding"), rapid.SampledFrom([]int{600, 100_000}).Draw(t, "length")) + text[position:]
	case 2:
		end := rapid.IntRange(position, min(len(text), position+100)).Draw(t, "end")
		return text[:position] + strings.Repeat(text[position:end], 2000) + text[end:]
	default:
		return text[:position]
	}
}

// varyValue returns a copy of value with other numbers, names and addresses for each index.
func varyValue(value any, index int) any {
	switch typed := value.(type) {
	case map[string]any:
		varied := map[string]any{}
		for key, element := range typed {
			if varied[key] = element; !slices.Contains([]string{"operator", "protocol", "action", "kind", "type", "pathType", "requests", "limits"}, key) {
				varied[key] = varyValue(element, index)
			}
		}
		return varied
	case []any:
		varied := make([]any, len(typed))
		for position := range typed {
			varied[position] = varyValue(typed[position], index)
		}
		return varied
	case int64:
		return typed + int64(2*index)
	case string:
		if octets := strings.Split(typed, "."); len(octets) == 4 {
			return fmt.Sprintf("%s.%d.%d.%s", octets[0], index>>8, index&255, octets[3])
		}
		return fmt.Sprint(typed, index)
	default:
		return value
	}
}

// mutateValue repeats the elements of a list, widens or nests a map, and changes text and numbers.
func mutateValue(t *rapid.T, value any) any {
	count := min(rapid.SampledFrom([]int{2, 60, 1500, 20_000}).Draw(t, "count"), 1+maxMutatedBytes/3/(1+len(fmt.Sprint(value))))
	switch typed := value.(type) {
	case string:
		return mutateText(t, typed)
	case int64:
		return rapid.SampledFrom([]int64{-1, 0, 1<<31 - 1, 1<<63 - 1}).Draw(t, "number")
	case []any:
		isVaried := rapid.Bool().Draw(t, "is varied")
		var repeated []any
		for index := range count {
			if isVaried {
				repeated = append(repeated, varyValue(typed, index).([]any)...)
			} else {
				repeated = append(repeated, typed...)
			}
		}
		return repeated
	case map[string]any:
		widened := maps.Clone(typed)
		for index := range count {
			for key, element := range typed {
				widened[fmt.Sprint(key, index)] = element
			}
		}
		if rapid.Bool().Draw(t, "is nested") {
			widened["nested"] = true
			for range min(count, 1500) {
				widened["nested"] = map[string]any{"a": widened["nested"]}
			}
		}
		return widened
	default:
		return value
	}
}

// drawMutation returns seed after the mutations that leave it an object of kind, within the size limit.
func drawMutation(t *rapid.T, kind *commit.Kind, seed commit.Object) commit.Object {
	mutated := seed
	for range rapid.IntRange(1, 4).Draw(t, "mutation count") {
		content, err := runtime.DefaultUnstructuredConverter.ToUnstructured(mutated.DeepCopyObject())
		require.NoError(t, err)
		fields := listFields(content)
		// rapid prefers small numbers, which would select the metadata.
		selected := fields[rapid.IntRange(0, 1<<20).Draw(t, "field")*7919%len(fields)]
		// The API server validates each name in a slice, and a pool is too large to validate again at each commit.
		if _, isList := selected.value.([]any); kind == commit.ResourceSlices && !isList {
			continue
		}
		selected.setValue(mutateValue(t, selected.value))
		next := kind.NewObject()
		if custom, isCustom := next.(*unstructured.Unstructured); isCustom {
			custom.Object = content
		} else if runtime.DefaultUnstructuredConverter.FromUnstructured(content, next) != nil {
			continue
		}
		if next.SetName(seed.GetName()); len(commit.EncodeObject(next)) <= maxMutatedBytes {
			// As from a source, the text of a custom resource is valid UTF-8.
			mutated = commit.DecodeObject(kind, commit.EncodeObject(next))
		}
	}
	return mutated
}

func measureAllocation(function func()) uint64 {
	var before, after goruntime.MemStats
	goruntime.ReadMemStats(&before)
	function()
	goruntime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// requireOtherTenantIsChecked commits a violation and a safe pod of a tenant that shares nothing with those of the scripts.
func requireOtherTenantIsChecked(t *rapid.T, c *kubetest.Cluster) {
	putObject := func(object commit.Object) []api.Rule {
		return c.ApplyEvent(c.Store.CommitChange(watch.Modified, object)).Rules
	}
	putObject(kubetest.NewNamespace("bystander", "bystander"))
	putObject(kubetest.NewNode("bystander", "4"))
	require.Empty(t, putObject(kubetest.BindPod(kubetest.NewPod("bystander", "fits", "3"), "bystander")))
	require.Empty(t, c.Output.Unchecked)
	require.Equal(t, []api.Rule{api.RuleNodeOvercommit}, putObject(kubetest.BindPod(kubetest.NewPod("bystander", "exceeds", "3"), "bystander")))
	require.NotContains(t, c.FormatCoverage(), "some objects of bystander")
}

// The test is not parallel, because it measures the allocations of the process.
func TestMutatedObjectHasBoundedCostAndAffectsOnlyItself(t *testing.T) {
	seeds := listSeedObjects(t)
	var kinds []*commit.Kind
	for _, kind := range adapters.ListKinds() {
		require.NotEmpty(t, seeds[kind.String()], "no script has an object of %s", kind)
		kinds = append(kinds, kind)
		if seeds[kind.String()][0].object.GetNamespace() != "" {
			kinds = append(kinds, kind, kind)
		}
	}
	kinds = append(kinds, slices.Repeat([]*commit.Kind{commit.Pods, commit.Pods, commit.NetworkPolicies}, 12)...)
	rapid.Check(t, func(draws *rapid.T) {
		kind := rapid.Permutation(kinds).Draw(draws, "kinds")[0]
		candidates := seeds[kind.String()]
		seed, c := candidates[rapid.IntRange(0, 1<<20).Draw(draws, "seed")*7919%len(candidates)], kubetest.NewCluster(draws)
		for _, step := range seed.preceding {
			if step.object != nil {
				c.ApplyEvent(step.commitChange(c.Store))
			}
		}
		event := c.Store.CommitChange(watch.Modified, drawMutation(draws, kind, seed.object))
		restarted := loadMapperAt(t, c.Store, event.Revision-1, c.Mapper.GetHistory())
		allocatedBytes := measureAllocation(func() { restarted.MapEvent(event) })
		require.Less(draws, allocatedBytes, uint64(maxAllocatedBytes), "%s %s", kind, seed.object.GetName())
		c.ApplyEvent(event)
		require.NotContains(draws, c.FormatCoverage(), "which is a bug")

		loaded := loadMapper(t, c.Store, c.Mapper.GetHistory())
		require.Equal(draws, c.Mapper.ListCoverageGaps(), loaded.ListCoverageGaps())
		require.Equal(draws, slices.Collect(c.Mapper.BuildSnapshot()), slices.Collect(loaded.BuildSnapshot()))
		// What has no namespace is the platform's, and may apply to every tenant.
		if seed.object.GetNamespace() != "" {
			requireOtherTenantIsChecked(draws, c)
		}
	})
}

// FuzzParsersOfText puts one text into each annotation and selector that an adapter parses.
func FuzzParsersOfText(f *testing.F) {
	for _, seed := range []string{
		"G0,NVIDIA,600,0:G1,NVIDIA,600,0:;", "G0,10,1000,100,NVIDIA-T4,0,true:", "0,1", "0.5", `!(has(a) && b in {'c'}) || d == "e"`, "^/a(/|$)(.*)",
		`[{"name": "a/b\n", "ips": ["192.0.2.1"], "infiniband-guid": "1", "id": "G0", "count": 1}]`, `{"gpu": [{"minor": 0, "resources": {"koordinator.sh/gpu-core": "1"}}]}`,
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		c, annotations := kubetest.NewCluster(t), map[string]string{}
		for _, key := range []string{
			"hami.io/node-nvidia-register", "hami.io/vgpu-devices-allocated", "volcano.sh/node-vgpu-register", "volcano.sh/vgpu-ids-new", "volcano.sh/gpu-index",
			"volcano.sh/gpu-unhealthy-ids", "scheduling.k8s.io/group-name", "gpu-fraction", "gpu-memory", "gpu-fraction-num-devices",
			"scheduling.koordinator.sh/device-allocated", "scheduling.koordinator.sh/reservation-allocated",
			"k8s.v1.cni.cncf.io/network-status", "k8s.v1.cni.cncf.io/networks", "k8s.ovn.org/pod-networks",
		} {
			annotations[key] = text
		}
		node, pod := kubetest.NewNode("a", "8"), kubetest.BindPod(kubetest.NewPod("acme", "web", "1"), "a")
		node.Annotations, pod.Annotations, pod.Labels, pod.Status.Phase = annotations, annotations, map[string]string{"runai-gpu-group": "a"}, corev1.PodRunning
		requests := kubetest.NewResources("nvidia.com/gpumem", "1", "volcano.sh/vgpu-number", "1", "volcano.sh/gpu-memory", "1", "koordinator.sh/gpu-core", "1")
		maps.Copy(pod.Spec.Containers[0].Resources.Requests, requests)
		maps.Copy(node.Status.Capacity, requests)
		policy := kubetest.ParseObject(t, `{apiVersion: crd.projectcalico.org/v1, kind: NetworkPolicy, metadata: {namespace: acme, name: web}}`)
		policy.(*unstructured.Unstructured).Object["spec"] = map[string]any{"selector": strings.ToValidUTF8(text, "?")}
		ingress := kubetest.ParseObject(t, `{apiVersion: networking.k8s.io/v1, kind: Ingress, metadata: {namespace: acme, name: web}, spec: {rules: [{http: {paths: [{}]}}]}}`)
		ingress.(*networkingv1.Ingress).Spec.Rules[0].HTTP.Paths[0].Path = text
		for _, object := range []commit.Object{kubetest.NewNamespace("acme", "acme"), node, pod, policy, ingress} {
			c.ApplyEvent(c.Store.CommitChange(watch.Modified, object))
		}
		require.NotContains(t, c.FormatCoverage(), "which is a bug")
	})
}
