//go:build kubernetes

package kubernetes

import (
	"crypto/x509"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"sigs.k8s.io/yaml"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/security"
	"github.com/to-harbor/plimsoll/test/harness"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

const gitOpsDirectory = "../../deploy/gitops/"

// TestHelmUpgradeReplacesOneNodeAtATime runs the chart's hooks under the real StatefulSet, disruption and Job
// controllers. chartRuntime fails it if a pod is deleted while a peer is not ready.
func TestHelmUpgradeReplacesOneNodeAtATime(t *testing.T) {
	t.Parallel()
	e := startControlPlane(t, controlplane.Options{})
	controlplane.StartProgram(t, "kube-controller-manager", "--kubeconfig="+e.Kubeconfig, "--secure-port=0", "--leader-elect=false",
		"--controllers=statefulset-controller,disruption-controller,job-controller,garbage-collector-controller")
	e.CreateObjects(&corev1.Namespace{ObjectMeta: metav1.ObjectMeta{
		Name: chartNamespace, Labels: map[string]string{"pod-security.kubernetes.io/enforce": "restricted"},
	}})
	directory := t.TempDir()
	authority, tokensFile, tokenFile := filepath.Join(directory, "ca.crt"), filepath.Join(directory, "tokens.yaml"), filepath.Join(directory, "token")
	harness.RunCommand(t, 0, append([]string{"certs", "--dir=" + directory}, cellPods...)...)
	token, _ := harness.RunCommand(t, 0, "tokens", "create", "admin", "--file="+tokensFile, "--role=admin")
	require.NoError(t, os.WriteFile(tokenFile, []byte(token), 0o600))
	for _, pod := range cellPods {
		files := security.GetCertificateFiles(directory, pod)
		e.createSecret(pod+"-tls", map[string]string{"ca.crt": authority, "tls.crt": files.Certificate, "tls.key": files.Key})
	}
	e.createSecret("tokens", map[string]string{"tokens.yaml": tokensFile})
	e.createSecret("admin", map[string]string{"token": tokenFile})
	tlsConfig, err := security.LoadClientTLS(authority)
	require.NoError(t, err)
	r := e.newChartRuntime(client.Options{TLS: tlsConfig})

	startHelm := func(mode string, flags ...string) *controlplane.Program {
		path := filepath.Join(t.TempDir(), "plimsoll.yaml")
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "rules: {unknown-device: {mode: %s}}\n", mode), 0o600))
		return controlplane.StartProgram(t, append([]string{"env", "HOME=" + t.TempDir(), "helm", "upgrade", "--install", cellRelease, chartDirectory + "plimsoll",
			"--kubeconfig=" + e.Kubeconfig, "--namespace=" + chartNamespace, "--set-file=config.text=" + path, "--set=image.repository=plimsoll," +
				"certManager.enabled=true,tokensSecret=tokens,config.tokenSecret=admin,rollout.minReadySeconds=0,ingress.host=plimsoll.example.com,ingress.perNode=true",
		}, flags...)...)
	}
	requireSync := func(mode string, flags ...string) {
		helm := startHelm(mode, flags...)
		r.runUntil("the exit of helm, and three ready nodes", func() bool { return helm.HasExited() && (helm.Wait() != nil || r.countReadyNodes("") == len(cellPods)) })
		require.NoError(t, helm.Wait())
		controlplane.WaitForSuccess(t, func() error {
			text, _ := harness.RunCommand(t, 0, "config", "get", "--server="+strings.Join(r.clientOptions.Servers, ","), "--tls-ca="+authority, "--token-file="+tokenFile)
			if !strings.Contains(strings.ReplaceAll(text, `"`, ""), "mode: "+mode) {
				return fmt.Errorf("the configuration is %q, expected the mode %s", text, mode)
			}
			return nil
		})
	}
	requireSync("off")
	requireSync("record")
	require.Empty(t, r.stoppedNodes, "a change of the configuration restarts no node")

	// A revision that cannot start takes one node, and then the rollout waits.
	helm := startHelm("record", "--set=extraArgs={--no-such-flag}", "--no-hooks")
	r.runUntil("the exit of helm", helm.HasExited)
	require.NoError(t, helm.Wait())
	rollout := controlplane.StartProgram(t, harness.Binary, "rollout", cellRelease, "--min-ready=0s", "--kubeconfig="+e.Kubeconfig)
	r.runUntil("a rollout that waits for plimsoll-2", func() bool {
		_, afterEviction, _ := strings.Cut(rollout.ReadLog(), "evicted pod plimsoll-2")
		for _, container := range r.containers {
			if container.podName == "plimsoll-2" && container.program.HasExited() {
				return strings.Contains(afterEviction, "waiting until pod plimsoll-2 is ready")
			}
		}
		return false
	})
	require.Error(t, rollout.Stop())
	require.Contains(t, rollout.ReadLog(), "the rollout of plimsoll is incomplete")
	require.Equal(t, []string{"plimsoll-2"}, r.stoppedNodes)

	// The next sync replaces that node first.
	requireSync("off", "--set=extraArgs={--log-level=warn}")
	require.Equal(t, []string{"plimsoll-2", "plimsoll-2", "plimsoll-1", "plimsoll-0"}, r.stoppedNodes)
	for _, container := range r.containers {
		if container.isReady {
			require.Contains(t, container.program.Command, "--log-level=warn")
		}
	}
}

func TestChartSchemasRefuseInvalidValues(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ chart, values, expectedMessage string }{
		{"plimsoll", "replicas=2", "/replicas"},
		{"plimsoll", "storage.class=fast", "'class' not allowed"},
		{"plimsoll", "config.text=true", "/config/text"},
		{"plimsoll", "config.tokenSecret=,config.text=rules: {}", "config.tokenSecret is required"},
		{"plimsoll", "serviceMonitor.tokenSecret=", "serviceMonitor.tokenSecret is required"},
		{"plimsoll", "tlsSecret=tls", "tlsSecret does not apply"},
		{"plimsoll-agent", "server=https://cell", "'server' not allowed"},
		{"plimsoll-agent", "servers=https://cell", "/servers"},
	} {
		example := map[string]string{"plimsoll": "cell-values.yaml", "plimsoll-agent": "agent-values.yaml"}[test.chart]
		message := runHelm(t, 1, "template", chartDirectory+test.chart, "--values="+gitOpsDirectory+example, "--set="+test.values)
		require.Contains(t, message, test.expectedMessage, test.values)
	}
}

// readManifests decodes the documents of a YAML file.
func readManifests[T any](t *testing.T, path ...string) (documents []T) {
	content, err := os.ReadFile(filepath.Join(path...))
	require.NoError(t, err)
	for text := range strings.SplitSeq(strings.TrimPrefix(string(content), "---\n"), "\n---\n") {
		var document T
		require.NoError(t, yaml.Unmarshal([]byte(text), &document))
		documents = append(documents, document)
	}
	return documents
}

func TestGitOpsExampleIsConsistent(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runHelm(t, 0, "template", cellRelease, chartDirectory+"plimsoll", "--namespace="+chartNamespace, "--values="+gitOpsDirectory+"cell-values.yaml", "--output-dir="+directory)
	templates := filepath.Join(directory, "plimsoll/templates")

	configPath := filepath.Join(directory, "plimsoll.yaml")
	require.NoError(t, os.WriteFile(configPath, []byte(readManifests[corev1.ConfigMap](t, templates, "config.yaml")[0].Data["plimsoll.yaml"]), 0o600))
	settings, err := config.ReadFile(configPath)
	require.NoError(t, err)
	var names []string
	isRendered := map[string]bool{}
	for _, cluster := range readManifests[[]struct{ Name, OrderProof string }](t, gitOpsDirectory, "clusters.yaml")[0] {
		names = append(names, cluster.Name)
		if !isRendered[cluster.OrderProof] {
			isRendered[cluster.OrderProof] = true
			runHelm(t, 0, "lint", "--strict", chartDirectory+"plimsoll-agent", "--values="+gitOpsDirectory+"agent-values.yaml", "--set=cluster="+cluster.Name+",orderProof="+cluster.OrderProof)
		}
	}
	require.Len(t, names, 60)
	require.ElementsMatch(t, names, settings.ExpectedClusters)

	type monitor struct {
		Spec struct {
			Selector  metav1.LabelSelector
			Endpoints []struct{ TLSConfig struct{ ServerName string } }
		}
	}
	serviceMonitor := readManifests[monitor](t, templates, "servicemonitor.yaml")[0].Spec
	require.Equal(t, readManifests[corev1.Service](t, templates, "services.yaml")[0].Labels, serviceMonitor.Selector.MatchLabels)

	routes := map[string]string{}
	for _, document := range readManifests[json.RawMessage](t, templates, "ingress.yaml") {
		var ingress networkingv1.Ingress
		require.NoError(t, json.Unmarshal(document, &ingress))
		for _, rule := range ingress.Spec.Rules {
			routes[rule.Host] = rule.HTTP.Paths[0].Backend.Service.Name
		}
	}
	require.Equal(t, cellRelease, routes["plimsoll.example.com"])
	certificates := readManifests[struct{ Spec struct{ DNSNames []string } }](t, templates, "certificates.yaml")
	servers := readManifests[struct{ Servers []string }](t, gitOpsDirectory, "agent-values.yaml")[0].Servers
	for index, pod := range cellPods {
		server, err := url.Parse(servers[index])
		require.NoError(t, err)
		require.Equal(t, pod, routes[server.Hostname()])
		certificate := x509.Certificate{DNSNames: certificates[index].Spec.DNSNames}
		for _, host := range []string{pod, server.Hostname(), "plimsoll.example.com", pod + ".plimsoll-nodes.plimsoll.svc", serviceMonitor.Endpoints[0].TLSConfig.ServerName} {
			require.NoError(t, certificate.VerifyHostname(host))
		}
	}
}
