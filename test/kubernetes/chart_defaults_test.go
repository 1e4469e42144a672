//go:build kubernetes

package kubernetes

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"

	"github.com/to-harbor/plimsoll/internal/source/agent"
)

// renderPod returns the pod of the workload that a template of chart has.
func renderPod(t *testing.T, chart, template, values string) corev1.PodSpec {
	directory := t.TempDir()
	runHelm(t, 0, "template", cellRelease, chartDirectory+chart, "--output-dir="+directory, "--set=image.repository=plimsoll,"+values)
	return readManifests[appsv1.StatefulSet](t, directory, chart, "templates", template)[0].Spec.Template.Spec
}

func renderNodePod(t *testing.T, values string) corev1.PodSpec {
	return renderPod(t, "plimsoll", "statefulset.yaml", "tokensSecret=tokens,"+values)
}

// listProjectedKeys returns the paths of the private keys in the volume of pod that is named name.
func listProjectedKeys(t *testing.T, pod corev1.PodSpec, name string) (paths []string) {
	for _, volume := range pod.Volumes {
		if volume.Name != name {
			continue
		}
		if volume.Secret != nil {
			require.Equal(t, "tokens", volume.Secret.SecretName)
		} else if volume.Projected != nil {
			for _, source := range volume.Projected.Sources {
				require.NotEmpty(t, source.Secret.Items)
				for _, item := range source.Secret.Items {
					if strings.HasSuffix(item.Key, ".key") {
						paths = append(paths, item.Path)
					}
				}
			}
		}
	}
	return paths
}

func TestNodeMountsOnlyItsOwnKey(t *testing.T) {
	t.Parallel()
	for _, values := range []string{"tlsSecret=tls", "certManager.enabled=true"} {
		pod := renderNodePod(t, values)
		require.Len(t, pod.Containers, 1)
		var subPaths []string
		for _, mount := range pod.Containers[0].VolumeMounts {
			if len(listProjectedKeys(t, pod, mount.Name)) > 0 {
				subPaths = append(subPaths, mount.SubPathExpr)
			}
		}
		require.Equal(t, []string{"$(POD_NAME).key"}, subPaths)
	}
}

func TestOpenBugHostOfANodeHasAllKeys(t *testing.T) {
	t.Parallel()
	require.Len(t, listProjectedKeys(t, renderNodePod(t, "tlsSecret=tls"), "keys"), len(cellPods))
	t.Skip("expected failure: a StatefulSet has one list of volumes for all its pods")
}

func TestNodeBudgetsItsMemoryRequestUnlessItHasALimit(t *testing.T) {
	t.Parallel()
	for values, isBudgeted := range map[string]bool{"replicas=3": true, "resources.limits.memory=8Gi": false, "resources.requests=null": false, "resources=null": false} {
		require.Equal(t, isBudgeted, slices.ContainsFunc(renderNodePod(t, "tlsSecret=tls,"+values).Containers[0].Env, func(variable corev1.EnvVar) bool {
			return variable.Name == "GOMEMLIMIT" && variable.ValueFrom.ResourceFieldRef.Resource == "requests.memory"
		}), values)
	}
}

func TestAgentRequestsTheMemoryOfAnOutage(t *testing.T) {
	t.Parallel()
	// The buffer and the recording each take up to one and a half times their bound.
	const requiredBytes = 448<<20 + 3*agent.DefaultBufferBytes
	pod := renderPod(t, "plimsoll-agent", "deployment.yaml", "cluster=eu-1,servers={https://cell.invalid},credentialsSecret=credentials")
	require.GreaterOrEqual(t, pod.Containers[0].Resources.Requests.Memory().Value(), int64(requiredBytes))
}
