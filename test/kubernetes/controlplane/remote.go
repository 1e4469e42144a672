//go:build kubernetes

package controlplane

import (
	"testing"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/clientcmd"

	"github.com/to-harbor/plimsoll/internal/security"
)

// Connect returns a control plane that runs elsewhere, so it has no Program. certificates are those of etcd's client.
func Connect(t testing.TB, kubeconfig, etcdURL string, certificates security.CertificateFiles) *ControlPlane {
	config, err := clientcmd.BuildConfigFromFlags("", kubeconfig)
	require.NoError(t, err)
	config.UserAgent, config.QPS = userAgent, -1
	etcd := &Etcd{URL: etcdURL, Certificates: certificates}
	etcd.connectClient(t)
	return &ControlPlane{t: t, Etcd: etcd, Kubeconfig: kubeconfig, Config: config, Client: kubernetes.NewForConfigOrDie(config)}
}
