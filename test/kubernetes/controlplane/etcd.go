//go:build kubernetes

package controlplane

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/internal/security"
)

// Etcd is an etcd member that requires client certificates, as one set up by kubeadm does.
type Etcd struct {
	// Program is nil for a result of Connect.
	*Program
	URL           string
	DataDirectory string
	// Certificates is valid for the server and for its clients.
	Certificates security.CertificateFiles
	TLS          *tls.Config
	Client       *clientv3.Client

	t testing.TB
}

// StartEtcd starts a cluster of one member.
func StartEtcd(t testing.TB, certificates security.CertificateFiles) *Etcd {
	return StartEtcdCluster(t, certificates, 1)[0]
}

// StartEtcdCluster starts memberCount members and waits until each serves reads.
func StartEtcdCluster(t testing.TB, certificates security.CertificateFiles, memberCount int) (members []*Etcd) {
	var peers []string
	for index := range memberCount {
		peers = append(peers, fmt.Sprintf("member-%d=http://%s", index, ReserveAddress(t)))
	}
	for _, peer := range peers {
		name, peerURL, _ := strings.Cut(peer, "=")
		e := &Etcd{URL: "https://" + ReserveAddress(t), DataDirectory: filepath.Join(t.TempDir(), "data"), Certificates: certificates}
		e.Program = StartProgram(t, "etcd", "--name="+name, "--data-dir="+e.DataDirectory, "--log-level=error", "--quota-backend-bytes=8589934592",
			"--listen-client-urls="+e.URL, "--advertise-client-urls="+e.URL,
			"--listen-peer-urls="+peerURL, "--initial-advertise-peer-urls="+peerURL, "--initial-cluster="+strings.Join(peers, ","),
			"--client-cert-auth", "--trusted-ca-file="+certificates.Authority, "--cert-file="+certificates.Certificate, "--key-file="+certificates.Key)
		members = append(members, e)
	}
	for _, e := range members {
		e.connectClient(t)
	}
	return members
}

func (e *Etcd) connectClient(t testing.TB) {
	e.t = t
	var err error
	e.TLS, err = transport.TLSInfo{TrustedCAFile: e.Certificates.Authority, CertFile: e.Certificates.Certificate, KeyFile: e.Certificates.Key}.ClientConfig()
	require.NoError(t, err)
	e.Client, err = clientv3.New(clientv3.Config{Endpoints: []string{e.URL}, TLS: e.TLS, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { e.Client.Close() })
	e.ReadRevision()
}

// ReadRevision returns the current revision. It waits for a server that is starting.
func (e *Etcd) ReadRevision() int64 {
	ctx, cancel := context.WithTimeout(e.t.Context(), WaitTimeout)
	defer cancel()
	response, err := e.Client.Get(ctx, "/")
	require.NoError(e.t, err)
	return response.Header.Revision
}

// CompactHistory discards all history before revision.
func (e *Etcd) CompactHistory(revision int64) {
	_, err := e.Client.Compact(e.t.Context(), revision, clientv3.WithCompactPhysical())
	require.NoError(e.t, err)
}

// BackUpData restarts etcd, and returns a copy of its data directory.
func (e *Etcd) BackUpData() (backupDirectory string) {
	backupDirectory = filepath.Join(e.t.TempDir(), "backup")
	e.Kill()
	require.NoError(e.t, os.CopyFS(backupDirectory, os.DirFS(e.DataDirectory)))
	e.Start()
	return backupDirectory
}

// RestoreData restarts etcd with a result of BackUpData.
func (e *Etcd) RestoreData(backupDirectory string) {
	e.Kill()
	require.NoError(e.t, os.RemoveAll(e.DataDirectory))
	require.NoError(e.t, os.Rename(backupDirectory, e.DataDirectory))
	e.Start()
}

// ListAgentArguments returns the flags with which `plimsoll agent` reads this etcd, which has no authentication.
func (e *Etcd) ListAgentArguments() []string {
	return []string{
		"--etcd-endpoints=" + e.URL, "--etcd-ca=" + e.Certificates.Authority, "--etcd-cert=" + e.Certificates.Certificate, "--etcd-key=" + e.Certificates.Key,
		"--etcd-refuse-secret-access=false",
	}
}

// ReserveAddress returns a loopback HOST:PORT that is reserved until the end of the test.
func ReserveAddress(t testing.TB) string {
	port, err := localcell.ReservePort()
	require.NoError(t, err)
	t.Cleanup(port.Release)
	return port.Address
}
