//go:build kubernetes

package kubernetes

import (
	"flag"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/security"
	"github.com/to-harbor/plimsoll/test/kubernetes/controlplane"
)

// These flags give a benchmark control planes and a cell on other machines. docs/internals/testing.md has an example.
var (
	kubeconfigsFlag   = flag.String("kubeconfigs", "", "comma-separated kubeconfig `files` of control planes that start_control_plane.sh runs")
	etcdEndpointsFlag = flag.String("etcd-endpoints", "", "comma-separated `URLs` of their etcd, in the same order")
	certificateFlag   = flag.String("certificate", "", "`path`, without .crt and .key, of etcd's client certificate; ca.crt beside it signed etcd's and the cell's")
	serverFlag        = flag.String("server", "", "comma-separated `URLs` of the cell's nodes")
	tokenFileFlag     = flag.String("token-file", "", "`file` with an admin token of the cell")
)

func getRemoteCertificates() security.CertificateFiles {
	return security.GetCertificateFiles(filepath.Dir(*certificateFlag), filepath.Base(*certificateFlag))
}

// connectRemoteEnvironments returns one environment for each control plane of the flags. They share the cell.
func connectRemoteEnvironments(t testing.TB) (environments []*environment) {
	kubeconfigs, etcdURLs := strings.Split(*kubeconfigsFlag, ","), strings.Split(*etcdEndpointsFlag, ",")
	require.Len(t, etcdURLs, len(kubeconfigs), "-etcd-endpoints needs one URL for each of -kubeconfigs")
	for index, kubeconfig := range kubeconfigs {
		e := &environment{t: t, ControlPlane: controlplane.Connect(t, kubeconfig, etcdURLs[index], getRemoteCertificates())}
		e.createTenantNamespace("acme", "acme")
		e.createTenantNamespace("globex", "globex")
		environments = append(environments, e.withRemoteCell(*serverFlag))
	}
	return environments
}

// withRemoteCell returns a copy of e whose cell is servers.
func (e *environment) withRemoteCell(servers string) *environment {
	connected := *e
	connected.nodeClients = nil
	connected.credentialArguments = []string{"--tls-ca=" + getRemoteCertificates().Authority, "--token-file=" + *tokenFileFlag}
	tlsConfig, err := security.LoadClientTLS(getRemoteCertificates().Authority)
	require.NoError(e.t, err)
	token, err := security.ReadSecretFile(*tokenFileFlag)
	require.NoError(e.t, err)
	connected.connectToCell(client.Options{Servers: strings.Split(servers, ","), TLS: tlsConfig, Token: token})
	return &connected
}
