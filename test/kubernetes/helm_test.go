//go:build kubernetes

package kubernetes

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	authenticationv1 "k8s.io/api/authentication/v1"
	corev1 "k8s.io/api/core/v1"
	rbacv1 "k8s.io/api/rbac/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/security"
	"github.com/to-harbor/plimsoll/internal/source/kube/adapters"
	"github.com/to-harbor/plimsoll/internal/source/kube/commit"
	"github.com/to-harbor/plimsoll/internal/source/kube/kubetest"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

const (
	chartDirectory = "../../deploy/helm/"
	chartNamespace = "plimsoll"
	cellRelease    = "plimsoll"
)

var cellPods = []string{"plimsoll-0", "plimsoll-1", "plimsoll-2"}

// TestChartsInstallWorkingCellAndAgents follows docs/start/helm.md. There is no container runtime, so the test runs the
// arguments of each container as a process, with directories for its volumes and loopback addresses for its hosts.
func TestChartsInstallWorkingCellAndAgents(t *testing.T) {
	t.Parallel()
	e := startControlPlane(t, controlplane.Options{WithControllers: true})
	e.CreateObjects(&corev1.Namespace{ObjectMeta: metav1.ObjectMeta{
		Name: chartNamespace, Labels: map[string]string{"pod-security.kubernetes.io/enforce": "restricted"},
	}})
	clientOptions := e.createChartSecrets()
	clientOptions = e.installCell(clientOptions)
	e.connectToCell(clientOptions)
	e.installAgent(apiServerCluster, "serviceAccountToken.enabled=true")
	e.installAgent(etcdCluster, "etcd.endpoints={"+e.Etcd.URL+"}", "etcd.tlsSecret=etcd", "etcd.allowSecretAccess=true")
	address := e.installAgent(revisionsCluster, "orderProof=revisions", `revisionProof.extraResources.node\.k8s\.io={runtimeclasses}`)
	status := waitForAgentStatus(t, address, "order proof: revisions, with watches of 26 other kinds")
	require.NotContains(t, status, "runtimeclasses")
	waitForAgentStatus(t, address, "not watched: storageclasses.storage.k8s.io (forbidden)")
	e.waitUntilCurrent(allClusters...)

	bug := e.injectBug(droppedDevice, "node")
	e.triggerOvercommit(bug)
	e.waitUntilCurrent(allClusters...)
	for _, cluster := range allClusters {
		alerts := e.listAlerts(cluster)
		require.Len(t, alerts, 1)
		requireOvercommitAlert(t, bug, alerts[0])
		for _, gap := range e.readStatus(cluster).Coverage {
			require.Subset(t, []string{string(api.RuleCrossTenantWrite)}, gap.Rules, gap.Reason)
		}
	}
	e.requireLeastPrivilege(apiServerCluster)

	// The agent of another release has the right keys, audience and namespace.
	clientOptions.Token = e.createProjectedToken(etcdCluster, &corev1.ServiceAccountTokenProjection{Audience: "plimsoll:" + apiServerCluster})
	intruder, err := client.New(clientOptions)
	require.NoError(t, err)
	defer intruder.Close()
	_, err = intruder.Status(t.Context())
	require.ErrorContains(t, err, "is not the service account of cluster")
}

// createProjectedToken returns what the kubelet would write for projection.
func (e *environment) createProjectedToken(serviceAccount string, projection *corev1.ServiceAccountTokenProjection) string {
	request := &authenticationv1.TokenRequest{Spec: authenticationv1.TokenRequestSpec{Audiences: []string{projection.Audience}, ExpirationSeconds: projection.ExpirationSeconds}}
	token, err := e.Client.CoreV1().ServiceAccounts(chartNamespace).CreateToken(e.t.Context(), serviceAccount, request, metav1.CreateOptions{})
	require.NoError(e.t, err)
	return token.Status.Token
}

// writeProjectedVolume supports tokens, and selected keys of Secrets.
func (e *environment) writeProjectedVolume(directory, serviceAccount string, volume *corev1.ProjectedVolumeSource) {
	for _, source := range volume.Sources {
		if token := source.ServiceAccountToken; token != nil {
			require.NoError(e.t, os.WriteFile(filepath.Join(directory, token.Path), []byte(e.createProjectedToken(serviceAccount, token)), 0o600))
			continue
		}
		secret, err := e.Client.CoreV1().Secrets(chartNamespace).Get(e.t.Context(), source.Secret.Name, metav1.GetOptions{})
		require.NoError(e.t, err)
		for _, item := range source.Secret.Items {
			require.NoError(e.t, os.WriteFile(filepath.Join(directory, item.Path), secret.Data[item.Key], 0o600))
		}
	}
}

func TestAgentChartKeepsOneAgentThroughDrains(t *testing.T) {
	t.Parallel()
	e := startControlPlane(t, controlplane.Options{WithControllers: true})
	e.CreateObjects(&corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: chartNamespace}}, kubetest.NewNode("large", "64"), kubetest.NewNode("small", "1"), newReservedNode("tainted"))
	e.installChart("plimsoll-agent", "agent", "cluster=eu-1,servers={https://cell},credentialsSecret=credentials,etcd.endpoints={https://etcd},etcd.tlsSecret=etcd")
	deployment, err := e.Client.AppsV1().Deployments(chartNamespace).Get(t.Context(), "agent", metav1.GetOptions{})
	require.NoError(t, err)
	template := deployment.Spec.Template
	require.Contains(t, template.Spec.Containers[0].Args, "--etcd-refuse-secret-access")
	require.Zero(t, deployment.Spec.Strategy.RollingUpdate.MaxUnavailable.IntValue())

	// No Deployment controller runs, so the test creates its pods.
	var nodeNames []string
	template.Labels["pod-template-hash"] = "first"
	for index := range *deployment.Spec.Replicas {
		pod := &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Namespace: chartNamespace, Name: fmt.Sprint("agent-", index), Labels: template.Labels}, Spec: template.Spec}
		e.CreateObjects(pod)
		e.waitForPod(pod, isRunning)
		running, err := e.kubelets.Pods.Pods(chartNamespace).Get(pod.Name)
		require.NoError(t, err)
		nodeNames = append(nodeNames, running.Spec.NodeName)
	}
	require.ElementsMatch(t, []string{"large", "small"}, nodeNames)

	budget, err := e.Client.PolicyV1().PodDisruptionBudgets(chartNamespace).Get(t.Context(), "agent", metav1.GetOptions{})
	require.NoError(t, err)
	require.Equal(t, deployment.Spec.Selector, budget.Spec.Selector)
	require.Equal(t, 1, budget.Spec.MaxUnavailable.IntValue())
}

func TestChartsRequireCredentials(t *testing.T) {
	t.Parallel()
	for chart, expectedMessage := range map[string]string{"plimsoll": "tlsSecret is required", "plimsoll-agent": "credentialsSecret is required"} {
		values := map[string]string{"plimsoll-agent": ",cluster=eu-1,servers={https://cell}"}[chart]
		message := runHelm(t, 1, "template", chartDirectory+chart, "--set=image.repository=plimsoll"+values)
		require.Contains(t, message, expectedMessage)
	}
}

func TestAgentChartRefusesInvalidOrderProof(t *testing.T) {
	t.Parallel()
	for values, expectedMessage := range map[string]string{
		`"orderProof": "fast"`: "neither bookmarks nor revisions",
		`"orderProof": "revisions", "etcd": {"endpoints": ["https://etcd"], "tlsSecret": "etcd"}`: "does not apply with etcd.endpoints",
		`"orderProof": "revisions", "revisionProof": {"extraResources": {"": ["secrets"]}}`:       "must not include Secrets",
		`"orderProof": "revisions", "revisionProof": {"extraResources": {"*": ["*"]}}`:            "must not include Secrets",
	} {
		path := filepath.Join(t.TempDir(), "values.json")
		require.NoError(t, os.WriteFile(path, []byte("{"+values+"}"), 0o600))
		message := runHelm(t, 1, "template", chartDirectory+"plimsoll-agent", "--values="+path,
			"--set=image.repository=plimsoll,cluster=eu-1,servers={https://cell},credentialsSecret=credentials")
		require.Contains(t, message, expectedMessage)
	}
}

// runHelm checks the exit code of helm and returns its standard error.
func runHelm(t testing.TB, expectedExitCode int, arguments ...string) string {
	t.Helper()
	var errorOutput strings.Builder
	command := exec.CommandContext(t.Context(), "helm", arguments...)
	command.Env, command.Stderr = append(os.Environ(), "HOME="+t.TempDir(), "KUBECONFIG="), &errorOutput
	err := command.Run()
	require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "helm %v: %v\n%s", arguments, err, &errorOutput)
	return errorOutput.String()
}

// createChartSecrets returns the options, without servers, of a client with a read token.
func (e *environment) createChartSecrets() client.Options {
	directory := e.t.TempDir()
	authority, tokensFile, agentToken := filepath.Join(directory, "ca.crt"), filepath.Join(directory, "tokens.yaml"), filepath.Join(directory, "token")
	harness.RunCommand(e.t, 0, append([]string{"certs", "--dir=" + directory}, cellPods...)...)
	writeToken, _ := harness.RunCommand(e.t, 0, "tokens", "create", "agent", "--file="+tokensFile, "--role=write", "--cluster="+strings.Join(allClusters, ","))
	readToken, _ := harness.RunCommand(e.t, 0, "tokens", "create", "reader", "--file="+tokensFile, "--role=read")
	keys, err := e.Client.CoreV1().RESTClient().Get().AbsPath("/openid/v1/jwks").DoRaw(e.t.Context())
	require.NoError(e.t, err)
	harness.RunCommand(e.t, 0, "tokens", "bind", apiServerCluster, "--file="+tokensFile, "--service-account="+chartNamespace+"/"+apiServerCluster,
		"--issuer="+e.Config.Host, "--keys="+harness.WriteFile(e.t, "keys.json", string(keys)))
	require.NoError(e.t, os.WriteFile(agentToken, []byte(writeToken), 0o600))

	certificates := map[string]string{"ca.crt": authority}
	for _, pod := range cellPods {
		files := security.GetCertificateFiles(directory, pod)
		certificates[pod+".crt"], certificates[pod+".key"] = files.Certificate, files.Key
	}
	e.createSecret("tls", certificates)
	e.createSecret("tokens", map[string]string{"tokens.yaml": tokensFile})
	e.createSecret("receivers", nil)
	e.createSecret("credentials", map[string]string{"ca.crt": authority, "token": agentToken})
	e.createSecret("etcd", map[string]string{"ca.crt": e.Etcd.Certificates.Authority, "tls.crt": e.Etcd.Certificates.Certificate, "tls.key": e.Etcd.Certificates.Key})
	tlsConfig, err := security.LoadClientTLS(authority)
	require.NoError(e.t, err)
	return client.Options{TLS: tlsConfig, Token: strings.TrimSpace(readToken)}
}

func (e *environment) createSecret(name string, pathsByKey map[string]string) {
	secret := &corev1.Secret{ObjectMeta: metav1.ObjectMeta{Namespace: chartNamespace, Name: name}, Data: map[string][]byte{}}
	for key, path := range pathsByKey {
		var err error
		secret.Data[key], err = os.ReadFile(path)
		require.NoError(e.t, err)
	}
	e.CreateObjects(secret)
}

func (e *environment) installChart(chart, release string, values ...string) {
	valuesFlag := "--set=image.repository=plimsoll," + strings.Join(values, ",")
	runHelm(e.t, 0, "lint", "--strict", chartDirectory+chart, valuesFlag)
	warnings := runHelm(e.t, 0, "install", release, chartDirectory+chart, valuesFlag, "--kubeconfig="+e.Kubeconfig, "--namespace="+chartNamespace)
	require.Empty(e.t, warnings)
}

// installCell returns options with the addresses of the nodes.
func (e *environment) installCell(options client.Options) client.Options {
	e.installChart("plimsoll", cellRelease, "tlsSecret=tls", "tokensSecret=tokens", "receiversSecret=receivers")
	set, err := e.Client.AppsV1().StatefulSets(chartNamespace).Get(e.t.Context(), cellRelease, metav1.GetOptions{})
	require.NoError(e.t, err)
	// With RollingUpdate and podManagementPolicy Parallel, the controller replaces a pod while another is down.
	require.EqualValues(e.t, "OnDelete", set.Spec.UpdateStrategy.Type)
	require.Len(e.t, cellPods, int(*set.Spec.Replicas))
	peerAddresses := map[string]string{}
	var peerReplacements []string
	for _, pod := range cellPods {
		peerAddresses[pod] = controlplane.ReserveAddress(e.t)
		peerReplacements = append(peerReplacements, fmt.Sprintf("%s.%s.%s.svc:7421", pod, set.Spec.ServiceName, chartNamespace), peerAddresses[pod])
	}
	for _, pod := range cellPods {
		apiAddress := controlplane.ReserveAddress(e.t)
		options.Servers = append(options.Servers, "https://"+apiAddress)
		replacements := slices.Concat(peerReplacements, []string{"$(POD_NAME)", pod, "0.0.0.0:7420", apiAddress, "0.0.0.0:7421", peerAddresses[pod]})
		controlplane.StartProgram(e.t, e.buildContainerCommand(set.Spec.Template.Spec, replacements...)...)
	}
	return options
}

// installAgent returns the address of the agent's probes.
func (e *environment) installAgent(cluster string, values ...string) string {
	e.installChart("plimsoll-agent", cluster, append(values, "cluster="+cluster, "credentialsSecret=credentials", "servers={"+e.servers+"}")...)
	deployment, err := e.Client.AppsV1().Deployments(chartNamespace).Get(e.t.Context(), cluster, metav1.GetOptions{})
	require.NoError(e.t, err)
	spec := deployment.Spec.Template.Spec
	token, err := e.Client.CoreV1().ServiceAccounts(chartNamespace).CreateToken(e.t.Context(), spec.ServiceAccountName, &authenticationv1.TokenRequest{}, metav1.CreateOptions{})
	require.NoError(e.t, err)
	address := controlplane.ReserveAddress(e.t)
	controlplane.StartProgram(e.t, append(e.buildContainerCommand(spec, "0.0.0.0:7422", address, "0.0.0.0:7423", e.auditAddress), "--kubeconfig="+e.WriteKubeconfig(token.Status.Token))...)
	for _, probe := range []*corev1.Probe{spec.Containers[0].LivenessProbe, spec.Containers[0].ReadinessProbe} {
		controlplane.WaitForSuccess(e.t, func() error { return sendProbe(address, probe.HTTPGet.Path) })
	}
	return address
}

// buildContainerCommand checks that the API server admits a pod of spec, and returns its command line for this host.
// replacements are pairs for strings.NewReplacer.
func (e *environment) buildContainerCommand(spec corev1.PodSpec, replacements ...string) []string {
	for _, mount := range spec.Containers[0].VolumeMounts {
		directory := e.t.TempDir()
		replacements = append(replacements, mount.MountPath, filepath.Join(directory, strings.NewReplacer(replacements...).Replace(mount.SubPathExpr)))
		index := slices.IndexFunc(spec.Volumes, func(volume corev1.Volume) bool { return volume.Name == mount.Name })
		if index < 0 {
			// The StatefulSet controller adds the volume of a claim template.
			spec.Volumes = append(slices.Clone(spec.Volumes), corev1.Volume{Name: mount.Name})
		} else if source := spec.Volumes[index].Projected; source != nil {
			e.writeProjectedVolume(directory, spec.ServiceAccountName, source)
		} else if source := spec.Volumes[index].Secret; source != nil {
			secret, err := e.Client.CoreV1().Secrets(chartNamespace).Get(e.t.Context(), source.SecretName, metav1.GetOptions{})
			require.NoError(e.t, err)
			for key, content := range secret.Data {
				require.NoError(e.t, os.WriteFile(filepath.Join(directory, key), content, os.FileMode(*source.DefaultMode)))
			}
		}
	}
	pod := &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Name: "dry-run"}, Spec: spec}
	_, err := e.Client.CoreV1().Pods(chartNamespace).Create(e.t.Context(), pod, metav1.CreateOptions{DryRun: []string{metav1.DryRunAll}})
	require.NoError(e.t, err)
	command := []string{harness.Binary}
	for _, argument := range spec.Containers[0].Args {
		argument = strings.NewReplacer(replacements...).Replace(argument)
		require.NotRegexp(e.t, `\.svc|0\.0\.0\.0|=:`, argument, "an address was not replaced by a loopback address")
		command = append(command, argument)
	}
	return command
}

// requireLeastPrivilege checks that the role of release grants nothing but the reads of adapters.ListKinds and Leases, and that
// the agent states what it loses without one of the rules.
func (e *environment) requireLeastPrivilege(release string) {
	role, err := e.Client.RbacV1().ClusterRoles().Get(e.t.Context(), chartNamespace+"-"+release, metav1.GetOptions{})
	require.NoError(e.t, err)
	var granted, needed []string
	for _, rule := range role.Rules {
		require.Equal(e.t, []string{"list", "watch"}, rule.Verbs)
		require.Len(e.t, rule.APIGroups, 1)
		for _, resource := range rule.Resources {
			granted = append(granted, schema.GroupResource{Group: rule.APIGroups[0], Resource: resource}.String())
		}
	}
	for _, kind := range append(adapters.ListKinds(), commit.Leases) {
		needed = append(needed, kind.String())
	}
	require.ElementsMatch(e.t, needed, granted)

	index := slices.IndexFunc(role.Rules, func(rule rbacv1.PolicyRule) bool { return rule.APIGroups[0] == "networking.k8s.io" })
	role.Rules[index].Verbs = []string{"list"}
	e.ReplaceObject("administrator", role)
	e.waitForStatus(release, func(status api.ClusterStatus) bool {
		return strings.Contains(fmt.Sprint(status.Coverage), "do not permit watching networkpolicies")
	})
}
