package security

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/to-harbor/plimsoll/internal/base/textfile"
)

// CertificateFiles names the PEM files of one node.
type CertificateFiles struct {
	Certificate string
	Key         string
	// Authority holds the certificate authorities that sign the cell's node certificates.
	Authority string
}

// NodeIdentity is a node's certificate and the authorities that it trusts.
type NodeIdentity struct {
	watchedFiles[keyMaterial]
	// nodeName is empty for a node without peers.
	nodeName string
}

type keyMaterial struct {
	certificate tls.Certificate
	authorities *x509.CertPool
	expiry      time.Time
}

// LoadNodeIdentity reads files. Call Watch to keep the identity up to date.
func LoadNodeIdentity(files CertificateFiles) (*NodeIdentity, error) {
	identity := &NodeIdentity{}
	identity.paths = []string{files.Certificate, files.Key, files.Authority}
	identity.parse = func(contents [][]byte) (*keyMaterial, error) {
		certificate, err := tls.X509KeyPair(contents[0], contents[1])
		if err != nil {
			return nil, fmt.Errorf("load certificate %s with key %s: %w", files.Certificate, files.Key, err)
		}
		authorities, err := parseAuthorities(files.Authority, contents[2])
		if err != nil {
			return nil, err
		}
		if identity.nodeName != "" {
			if err := verifyNodeCertificate(certificate, identity.nodeName, authorities); err != nil {
				return nil, fmt.Errorf("peers would refuse certificate %s: %w", files.Certificate, err)
			}
		}
		expiry, err := findExpiry(certificate.Certificate, contents[2])
		return &keyMaterial{certificate, authorities, expiry}, err
	}
	if _, err := identity.reload(); err != nil {
		return nil, err
	}
	return identity, nil
}

// NewAPIServerTLS returns the configuration of the API listener. Clients authenticate with tokens.
func (i *NodeIdentity) NewAPIServerTLS() *tls.Config {
	return i.newServerTLS(tls.NoClientCert, tls.VersionTLS12)
}

// NewFleetAPIServerTLS is NewAPIServerTLS for a cell that the nodes of other cells call. It asks for a client certificate,
// which the handler must verify.
func (i *NodeIdentity) NewFleetAPIServerTLS() *tls.Config {
	return i.newServerTLS(tls.RequestClientCert, tls.VersionTLS12)
}

// GetClientCertificate is a tls.Config.GetClientCertificate that presents the node's certificate.
func (i *NodeIdentity) GetClientCertificate(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
	return &i.value.Load().certificate, nil
}

// NewPeerServerTLS returns the configuration of the peer listener, which requires a node certificate.
func (i *NodeIdentity) NewPeerServerTLS() *tls.Config {
	return i.newServerTLS(tls.RequireAndVerifyClientCert, tls.VersionTLS13)
}

func (i *NodeIdentity) newServerTLS(clientAuth tls.ClientAuthType, minVersion uint16) *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		material := i.value.Load()
		return &tls.Config{
			Certificates: []tls.Certificate{material.certificate},
			ClientCAs:    material.authorities,
			ClientAuth:   clientAuth,
			MinVersion:   minVersion,
		}, nil
	}}
}

// NewPeerClientTLS returns the configuration for dialing peers. The caller sets ServerName to the peer's name.
func (i *NodeIdentity) NewPeerClientTLS() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: i.GetClientCertificate,
		// RootCAs cannot be reloaded, so VerifyConnection replaces the built-in verification.
		InsecureSkipVerify: true,
		VerifyConnection:   i.verifyPeerServer,
	}
}

func (i *NodeIdentity) verifyPeerServer(state tls.ConnectionState) error {
	if state.ServerName == "" {
		return errors.New("the peer's name is empty or an IP address")
	}
	return verifyChain(state.PeerCertificates, state.ServerName, i.Authorities(), x509.ExtKeyUsageServerAuth)
}

func verifyChain(chain []*x509.Certificate, name string, authorities *x509.CertPool, usage x509.ExtKeyUsage) error {
	options := x509.VerifyOptions{DNSName: name, Roots: authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, certificate := range chain[1:] {
		options.Intermediates.AddCert(certificate)
	}
	_, err := chain[0].Verify(options)
	return err
}

// verifyNodeCertificate makes the checks of a peer that trusts authorities, in both directions.
func verifyNodeCertificate(certificate tls.Certificate, nodeName string, authorities *x509.CertPool) error {
	chain, err := x509.ParseCertificates(bytes.Join(certificate.Certificate, nil))
	if err != nil {
		return err
	}
	return cmp.Or(verifyChain(chain, nodeName, authorities, x509.ExtKeyUsageServerAuth), verifyChain(chain, nodeName, authorities, x509.ExtKeyUsageClientAuth))
}

// CheckNodeName returns an error unless peers would accept the certificate's names for the node nodeName. From then
// on, a reload refuses a certificate that peers would refuse. It must be called before Watch.
func (i *NodeIdentity) CheckNodeName(nodeName string) error {
	i.nodeName = nodeName
	return i.value.Load().certificate.Leaf.VerifyHostname(nodeName)
}

// Authorities returns the trusted authorities. The pointer changes at each reload.
func (i *NodeIdentity) Authorities() *x509.CertPool { return i.value.Load().authorities }

// LoadClientTLS returns a client configuration that trusts only the authorities in the PEM file at path.
func LoadClientTLS(path string) (*tls.Config, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	authorities, err := parseAuthorities(path, content)
	if err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: authorities}, nil
}

// FollowAuthorities returns a function that reads the authorities in the PEM file at path. While the file is missing
// or invalid, that function returns the previous ones.
func FollowAuthorities(path string) (func() *x509.CertPool, error) {
	file := &watchedFiles[x509.CertPool]{paths: []string{path}}
	file.parse = func(contents [][]byte) (*x509.CertPool, error) { return parseAuthorities(path, contents[0]) }
	if _, err := file.reload(); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	return func() *x509.CertPool {
		mutex.Lock()
		defer mutex.Unlock()
		_, _ = file.reload()
		return file.value.Load()
	}, nil
}

func parseAuthorities(path string, content []byte) (*x509.CertPool, error) {
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s contains no PEM certificate", path)
	}
	return authorities, nil
}
