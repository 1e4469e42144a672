//go:build kubernetes

// Package controlplane runs a real Kubernetes control plane on loopback for the duration of a test.
// It takes etcd and the kube-* programs from PATH. There are no kubelets: a Node is only an API object.
package controlplane

import (
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/clientcmd"
	clientcmdapi "k8s.io/client-go/tools/clientcmd/api"

	"github.com/to-harbor/plimsoll/internal/security"
)

const (
	// WaitTimeout bounds each wait of a test. It is not a speed requirement.
	WaitTimeout  = 3 * time.Minute
	pollInterval = 50 * time.Millisecond
	userAgent    = "plimsoll-test"
	featureGates = "--feature-gates=DRAPartitionableDevices=true,DRAConsumableCapacity=true,DRAExtendedResource=true"
)

// Options configures a control plane. The zero value starts etcd and the API server only.
type Options struct {
	// WithControllers also starts kube-scheduler and kube-controller-manager.
	WithControllers bool
	// APIServerArguments are appended to the command line of kube-apiserver.
	APIServerArguments []string
}

// ControlPlane is a running control plane.
type ControlPlane struct {
	Etcd      *Etcd
	APIServer *Program
	// Kubeconfig is the path of an administrator's kubeconfig. Config and Client use the same credentials.
	Kubeconfig string
	Config     *rest.Config
	Client     kubernetes.Interface

	t testing.TB
}

// Start starts a control plane and waits until its API server is ready.
func Start(t testing.TB, options Options) *ControlPlane {
	directory := t.TempDir()
	require.NoError(t, security.IssueNodeCertificate(directory, "loopback", []string{"127.0.0.1"}, 24*time.Hour))
	certificates := security.GetCertificateFiles(directory, "loopback")
	address := ReserveAddress(t)
	c := &ControlPlane{t: t, Etcd: StartEtcd(t, certificates), Config: &rest.Config{
		Host:            "https://" + address,
		BearerToken:     rand.Text(),
		TLSClientConfig: rest.TLSClientConfig{CAFile: certificates.Authority},
		UserAgent:       userAgent,
		QPS:             -1,
	}}
	c.Client = kubernetes.NewForConfigOrDie(c.Config)
	c.Kubeconfig = c.WriteKubeconfig(c.Config.BearerToken)

	tokenFile := filepath.Join(directory, "tokens.csv")
	require.NoError(t, os.WriteFile(tokenFile, fmt.Appendf(nil, "%s,admin,admin,system:masters\n", c.Config.BearerToken), 0o600))
	host, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	c.APIServer = StartProgram(t, append([]string{"kube-apiserver", featureGates,
		"--bind-address=" + host, "--advertise-address=" + host, "--secure-port=" + port,
		"--tls-cert-file=" + certificates.Certificate, "--tls-private-key-file=" + certificates.Key,
		"--etcd-servers=" + c.Etcd.URL, "--etcd-cafile=" + certificates.Authority,
		"--etcd-certfile=" + certificates.Certificate, "--etcd-keyfile=" + certificates.Key,
		"--token-auth-file=" + tokenFile, "--authorization-mode=RBAC", "--service-account-issuer=" + c.Config.Host,
		"--service-account-key-file=" + certificates.Certificate, "--service-account-signing-key-file=" + certificates.Key,
		"--service-cluster-ip-range=10.96.0.0/24", "--endpoint-reconciler-type=none",
		"--disable-admission-plugins=ServiceAccount,TaintNodesByCondition",
	}, options.APIServerArguments...)...)
	c.WaitUntilReady()
	// Agents follow Services, so this one must not commit in the middle of a test.
	WaitForSuccess(t, func() error {
		_, err := c.Client.CoreV1().Services(metav1.NamespaceDefault).Get(t.Context(), "kubernetes", metav1.GetOptions{})
		return err
	})
	if options.WithControllers {
		c.startController("kube-scheduler")
		// The node lifecycle controller is left out, because it would evict the pods of nodes without a kubelet.
		c.startController("kube-controller-manager", "--controllers=namespace-controller,garbage-collector-controller,"+
			"job-controller,resourceclaim-controller,resourcequota-controller")
	}
	return c
}

func (c *ControlPlane) startController(command ...string) {
	StartProgram(c.t, append(command, featureGates, "--kubeconfig="+c.Kubeconfig, "--secure-port=0", "--leader-elect=false",
		"--kube-api-qps=500", "--kube-api-burst=500")...)
}

// WaitUntilReady waits until the API server is ready and has created the system namespaces.
func (c *ControlPlane) WaitUntilReady() {
	WaitForSuccess(c.t, func() error {
		require.False(c.t, c.APIServer.HasExited(), "kube-apiserver exited")
		if err := c.Client.CoreV1().RESTClient().Get().AbsPath("/readyz").MaxRetries(0).Do(c.t.Context()).Error(); err != nil {
			return err
		}
		_, err := c.Client.CoreV1().Namespaces().Get(c.t.Context(), metav1.NamespaceDefault, metav1.GetOptions{})
		return err
	})
}

// RestartAPIServer kills the API server, starts it with further arguments and waits until it is ready.
func (c *ControlPlane) RestartAPIServer(arguments ...string) {
	c.APIServer.Kill()
	c.APIServer.Command = append(c.APIServer.Command, arguments...)
	c.APIServer.Start()
	c.WaitUntilReady()
}

// WriteKubeconfig returns the path of a new kubeconfig that authenticates with token.
func (c *ControlPlane) WriteKubeconfig(token string) string {
	path := filepath.Join(c.t.TempDir(), "kubeconfig")
	require.NoError(c.t, clientcmd.WriteToFile(clientcmdapi.Config{
		Clusters:       map[string]*clientcmdapi.Cluster{"test": {Server: c.Config.Host, CertificateAuthority: c.Config.CAFile}},
		AuthInfos:      map[string]*clientcmdapi.AuthInfo{"test": {Token: token}},
		Contexts:       map[string]*clientcmdapi.Context{"test": {Cluster: "test", AuthInfo: "test"}},
		CurrentContext: "test",
	}, path))
	return path
}

// WaitForSuccess polls attempt until it returns nil. After WaitTimeout it fails the test with the last error.
func WaitForSuccess(t testing.TB, attempt func() error) {
	t.Helper()
	deadline := time.Now().Add(WaitTimeout)
	for err := attempt(); err != nil; err = attempt() {
		require.True(t, time.Now().Before(deadline), "no success within %s: %v", WaitTimeout, err)
		time.Sleep(pollInterval)
	}
}
