//go:build kubernetes

package controlplane

import (
	"crypto/tls"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"net/http/httputil"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/rest"
)

// StartLoadBalancer starts a second API server, and a proxy that sends each request to either server at random.
// It returns the path of an administrator's kubeconfig for the proxy.
func (c *ControlPlane) StartLoadBalancer() string {
	addresses := []string{strings.TrimPrefix(c.Config.Host, "https://"), strings.TrimPrefix(c.startSecondServer().Config.Host, "https://")}
	transport, err := rest.TransportFor(rest.AnonymousClientConfig(c.Config))
	require.NoError(c.t, err)
	proxy := httptest.NewUnstartedServer(&httputil.ReverseProxy{
		Transport: transport,
		ErrorLog:  log.New(io.Discard, "", 0),
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host = "https", addresses[rand.IntN(len(addresses))]
		},
	})
	certificate, err := tls.LoadX509KeyPair(c.Etcd.Certificates.Certificate, c.Etcd.Certificates.Key)
	require.NoError(c.t, err)
	proxy.EnableHTTP2, proxy.TLS = true, &tls.Config{Certificates: []tls.Certificate{certificate}}
	proxy.StartTLS()
	c.t.Cleanup(proxy.Close)
	return c.copyWithHost(proxy.URL).WriteKubeconfig(c.Config.BearerToken)
}

func (c *ControlPlane) startSecondServer() *ControlPlane {
	address := ReserveAddress(c.t)
	_, port, err := net.SplitHostPort(address)
	require.NoError(c.t, err)
	second := c.copyWithHost("https://" + address)
	second.APIServer = StartProgram(c.t, append(slices.Clone(c.APIServer.Command), "--secure-port="+port)...)
	second.WaitUntilReady()
	return second
}

func (c *ControlPlane) copyWithHost(host string) *ControlPlane {
	other := *c
	other.Config = rest.CopyConfig(c.Config)
	other.Config.Host = host
	other.Client = kubernetes.NewForConfigOrDie(other.Config)
	return &other
}
