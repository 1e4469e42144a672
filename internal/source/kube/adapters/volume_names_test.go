package adapters_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
)

const poolPathFields = `hostPath: {path: /data}, nodeAffinity: {required: {nodeSelectorTerms: [{matchExpressions: [{key: pool, operator: In, values: [fast]}]}]}}`

func (s scenario) newBoundVolume(namespace, specFields string) commit.Object {
	return s.parseObject(`{apiVersion: v1, kind: PersistentVolume, metadata: {name: %[1]s, uid: %[1]s}, spec: {claimRef: {namespace: %[1]s}, %s}}`, namespace, specFields)
}

func TestHistoryUnderTheNamesOfRelease030StillConflicts(t *testing.T) {
	for formerName, specFields := range map[string]string{
		"local/fast/data":      poolPathFields,
		"fc/w1,w2/1":           `fc: {targetWWNs: [w2, w1], lun: 1}`,
		"nfs/Filer/data":       `nfs: {server: Filer, path: /data}`,
		"iscsi/portal/Disks/1": `iscsi: {targetPortal: portal, portals: [other], iqn: Disks, lun: 1}`,
	} {
		t.Run(formerName, func(t *testing.T) {
			s := newScenario(t, selectRelease030)
			volume := s.newBoundVolume("acme", specFields)
			s.RequirePut(volume)
			for _, body := range s.Mapper.ListObjects() {
				if holder, isHolder := body.(*action.PutCharges); isHolder {
					require.Equal(t, []action.Charge{{Family: action.FamilyVolume, Counter: formerName}}, holder.Charges)
				}
			}
			s.RequireDelete(volume)
			s.Mapper = loadMapper(t, s.Store, s.Mapper.GetHistory())
			s.RequireSnapshot()
			s.RequirePut(s.newBoundVolume("globex", specFields), api.RuleVolumeConflict)
		})
	}
}

func TestAffinityOfManyNodesHasBoundedHoldsAndAGap(t *testing.T) {
	s := newScenario(t)
	s.RequirePut(s.newBoundVolume("acme", poolPathFields))
	newNode := func(index int) commit.Object {
		node := kubetest.NewNode(fmt.Sprint("fast", index), "64")
		node.Labels = map[string]string{"pool": "fast"}
		return node
	}
	for index := range 65 {
		require.NotContains(t, s.FormatCoverage(), "over 64 nodes")
		require.Len(t, s.MapPut(newNode(index)), 1, "a node restates no volume")
	}
	require.Contains(t, s.FormatCoverage(), "the same affinity or none: acme")
	s.RequirePut(s.newBoundVolume("globex", poolPathFields), api.RuleVolumeConflict)
}

func TestLongExportWithManyMountsHasBoundedCost(t *testing.T) {
	s := newScenario(t)
	pod := s.newRunningPod("acme", "wide", `containers: [{name: main}], volumes: [{name: data, nfs: {server: nfs}}]`)
	pod.Spec.Volumes[0].NFS.Path = strings.Repeat("a", 1<<19)
	for index := range 4000 {
		pod.Spec.Containers[0].VolumeMounts = append(pod.Spec.Containers[0].VolumeMounts, corev1.VolumeMount{Name: "data", SubPath: fmt.Sprint(index)})
	}
	s.RequirePut(pod)
	require.Contains(t, s.FormatCoverage(), "some objects of acme are not checked, because they exceed the limits")
}

func TestOpenBugUnerasedPathIsMissedUnderAnotherLabelAffinity(t *testing.T) {
	const pinnedFields = `hostPath: {path: /data}, nodeAffinity: {required: {nodeSelectorTerms: [{matchFields: [{key: metadata.name, operator: In, values: [a]}]}]}}`
	s := newScenario(t)
	node := kubetest.NewNode("a", "64")
	node.Labels = map[string]string{"pool": "fast"}
	s.RequirePut(node)
	volume := s.newBoundVolume("acme", poolPathFields)
	s.RequirePut(volume)
	s.RequireDelete(volume)
	s.RequirePut(s.newBoundVolume("globex", pinnedFields))
	s.RequirePut(s.newBoundVolume("acme", poolPathFields), api.RuleVolumeConflict)
	t.Skip("expected failure: once the volume of globex alerts, remove its known issue")
}

func TestOpenBugUpgradeRepeatsAVolumeConflictUnderItsNewNames(t *testing.T) {
	const specFields = `fc: {targetWWNs: [w1, w2], lun: 1}`
	s := newScenario(t, selectRelease030)
	s.RequirePut(s.newBoundVolume("acme", specFields))
	s.RequirePut(s.newBoundVolume("globex", specFields), api.RuleVolumeConflict)
	s.RequireSnapshot()
	s.Mapper = loadMapper(t, s.Store, s.Mapper.GetHistory())
	s.RequireSnapshot(api.RuleVolumeConflict)
	t.Skip("expected failure: once the last snapshot is safe, remove its known issue")
}
