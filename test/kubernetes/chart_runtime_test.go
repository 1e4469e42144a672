//go:build kubernetes

package kubernetes

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	authenticationv1 "k8s.io/api/authentication/v1"
	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

// chartRuntime does the work of the kubelets for the cell's chart: it runs each pod as a process, and reports its
// phase and readiness. Only the test's goroutine calls it.
type chartRuntime struct {
	*environment
	// clientOptions has the addresses of the nodes, in the order of cellPods.
	clientOptions client.Options
	probeClient   *http.Client
	directory     string
	peerAddresses []string
	containers    map[types.UID]*chartContainer
	// stoppedNodes lists the nodes whose pods were deleted, in order.
	stoppedNodes []string
}

type chartContainer struct {
	podName string
	program *controlplane.Program
	// probeURL is empty for the pod of a Job.
	probeURL string
	isReady  bool
}

func (e *environment) newChartRuntime(options client.Options) *chartRuntime {
	r := &chartRuntime{environment: e, directory: e.t.TempDir(), containers: map[types.UID]*chartContainer{}}
	for range cellPods {
		options.Servers = append(options.Servers, "https://"+controlplane.ReserveAddress(e.t))
		r.peerAddresses = append(r.peerAddresses, controlplane.ReserveAddress(e.t))
	}
	r.clientOptions = options
	r.probeClient = &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{TLSClientConfig: options.TLS.Clone(), DisableKeepAlives: true}}
	return r
}

// runUntil runs the pods until isComplete returns true.
func (r *chartRuntime) runUntil(description string, isComplete func() bool) {
	r.t.Helper()
	controlplane.WaitForSuccess(r.t, func() error {
		r.synchronizePods()
		if !isComplete() {
			return fmt.Errorf("expected %s", description)
		}
		return nil
	})
}

func (r *chartRuntime) countReadyNodes(excludedPod string) (readyCount int) {
	for _, container := range r.containers {
		if container.isReady && container.podName != excludedPod {
			readyCount++
		}
	}
	return readyCount
}

func (r *chartRuntime) synchronizePods() {
	pods := r.Client.CoreV1().Pods(chartNamespace)
	list, err := pods.List(r.t.Context(), metav1.ListOptions{})
	require.NoError(r.t, err)
	// No pod is bound to a node, so an eviction deletes it at once.
	for uid, container := range r.containers {
		if slices.ContainsFunc(list.Items, func(pod corev1.Pod) bool { return pod.UID == uid }) {
			continue
		}
		if container.probeURL != "" {
			require.Equal(r.t, len(cellPods)-1, r.countReadyNodes(container.podName), "ready peers when %s was deleted", container.podName)
			r.stoppedNodes = append(r.stoppedNodes, container.podName)
		}
		if !container.program.HasExited() {
			require.NoError(r.t, container.program.Stop())
		}
		delete(r.containers, uid)
	}
	for _, pod := range list.Items {
		if r.containers[pod.UID] == nil {
			r.containers[pod.UID] = r.startContainer(&pod)
		}
		status := r.readPodStatus(r.containers[pod.UID])
		if pod.Status.Phase == status.Phase && pod.Status.Conditions[0].Status == status.Conditions[0].Status {
			continue
		}
		pod.Status.Phase, pod.Status.Conditions = status.Phase, status.Conditions
		if _, err := pods.UpdateStatus(r.t.Context(), &pod, metav1.UpdateOptions{}); !apierrors.IsConflict(err) && !apierrors.IsNotFound(err) {
			require.NoError(r.t, err)
		}
	}
}

// readPodStatus reports a node as ready from its first successful probe until it exits, so that an election on a busy
// machine cannot fail the test.
func (r *chartRuntime) readPodStatus(container *chartContainer) corev1.PodStatus {
	status := corev1.PodStatus{Phase: corev1.PodRunning, Conditions: []corev1.PodCondition{{Type: corev1.PodReady, Status: corev1.ConditionFalse}}}
	switch hasExited := container.program.HasExited(); {
	case container.probeURL == "" && hasExited && container.program.Wait() == nil:
		status.Phase = corev1.PodSucceeded
	case container.probeURL == "" && hasExited:
		status.Phase = corev1.PodFailed
	case hasExited:
		container.isReady = false
	case container.probeURL != "" && !container.isReady:
		if response, err := r.probeClient.Get(container.probeURL); err == nil {
			container.isReady = response.StatusCode == http.StatusOK
			_ = response.Body.Close()
		}
	}
	if container.isReady {
		status.Conditions[0].Status = corev1.ConditionTrue
	}
	return status
}

func (r *chartRuntime) startContainer(pod *corev1.Pod) *chartContainer {
	container, spec := &chartContainer{podName: pod.Name}, pod.Spec.Containers[0]
	replacements := []string{"$(POD_NAME)", pod.Name}
	for index, name := range cellPods {
		host, apiAddress := fmt.Sprintf("%s.%s-nodes.%s.svc", name, cellRelease, chartNamespace), strings.TrimPrefix(r.clientOptions.Servers[index], "https://")
		replacements = append(replacements, host+":7420", apiAddress, host+":7421", r.peerAddresses[index])
		if name == pod.Name {
			replacements = append(replacements, "0.0.0.0:7420", apiAddress, "0.0.0.0:7421", r.peerAddresses[index])
			container.probeURL = r.clientOptions.Servers[index] + spec.ReadinessProbe.HTTPGet.Path
		}
	}
	for _, mount := range spec.VolumeMounts {
		volume := pod.Spec.Volumes[slices.IndexFunc(pod.Spec.Volumes, func(volume corev1.Volume) bool { return volume.Name == mount.Name })]
		subPath := strings.NewReplacer(replacements...).Replace(mount.SubPathExpr)
		replacements = append(replacements, mount.MountPath, filepath.Join(r.createVolume(pod, volume), subPath))
	}
	command := []string{harness.Binary}
	for _, argument := range spec.Args {
		argument = strings.NewReplacer(replacements...).Replace(argument)
		require.NotRegexp(r.t, `\.svc|0\.0\.0\.0|=:`, argument, "an address was not replaced by a loopback address")
		command = append(command, argument)
	}
	if account := pod.Spec.ServiceAccountName; account != "" {
		token, err := r.Client.CoreV1().ServiceAccounts(chartNamespace).CreateToken(r.t.Context(), account, &authenticationv1.TokenRequest{}, metav1.CreateOptions{})
		require.NoError(r.t, err)
		command = append(command, "--kubeconfig="+r.WriteKubeconfig(token.Status.Token))
	}
	container.program = controlplane.StartProgram(r.t, command...)
	return container
}

// createVolume returns the directory of volume. Only that of a claim outlives its pod.
func (r *chartRuntime) createVolume(pod *corev1.Pod, volume corev1.Volume) string {
	directory := filepath.Join(r.directory, string(pod.UID), volume.Name)
	if claim := volume.PersistentVolumeClaim; claim != nil {
		directory = filepath.Join(r.directory, claim.ClaimName)
	}
	require.NoError(r.t, os.MkdirAll(directory, 0o700))
	writeSecret := func(name string, items []corev1.KeyToPath) {
		secret, err := r.Client.CoreV1().Secrets(chartNamespace).Get(r.t.Context(), name, metav1.GetOptions{})
		require.NoError(r.t, err)
		if items == nil {
			for key := range secret.Data {
				items = append(items, corev1.KeyToPath{Key: key, Path: key})
			}
		}
		for _, item := range items {
			require.Contains(r.t, secret.Data, item.Key)
			require.NoError(r.t, os.WriteFile(filepath.Join(directory, item.Path), secret.Data[item.Key], 0o440))
		}
	}
	switch {
	case volume.Secret != nil:
		writeSecret(volume.Secret.SecretName, volume.Secret.Items)
	case volume.Projected != nil:
		for _, source := range volume.Projected.Sources {
			writeSecret(source.Secret.Name, source.Secret.Items)
		}
	case volume.ConfigMap != nil:
		configMap, err := r.Client.CoreV1().ConfigMaps(chartNamespace).Get(r.t.Context(), volume.ConfigMap.Name, metav1.GetOptions{})
		require.NoError(r.t, err)
		for key, content := range configMap.Data {
			require.NoError(r.t, os.WriteFile(filepath.Join(directory, key), []byte(content), 0o440))
		}
	}
	return directory
}
