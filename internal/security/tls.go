package security

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
)

// CertificateFiles names the PEM files of one node.
type CertificateFiles struct {
	Certificate string
	Key         string
	// Authority holds the certificate authorities that sign the cell's node certificates.
	Authority string
}

// NodeIdentity is a node's certificate and the authorities that it trusts.
type NodeIdentity struct{ watchedFiles[keyMaterial] }

type keyMaterial struct {
	certificate tls.Certificate
	authorities *x509.CertPool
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
		return &keyMaterial{certificate, authorities}, err
	}
	if _, err := identity.reload(); err != nil {
		return nil, err
	}
	return identity, nil
}

// WrapAPIListener adds TLS to listener. Clients authenticate with tokens.
func (i *NodeIdentity) WrapAPIListener(listener net.Listener) net.Listener {
	return i.wrapListener(listener, tls.NoClientCert)
}

// WrapPeerListener adds mutual TLS to listener.
func (i *NodeIdentity) WrapPeerListener(listener net.Listener) net.Listener {
	return i.wrapListener(listener, tls.RequireAndVerifyClientCert)
}

func (i *NodeIdentity) wrapListener(listener net.Listener, clientAuth tls.ClientAuthType) net.Listener {
	return tls.NewListener(listener, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config := i.buildConfig()
		config.ClientAuth = clientAuth
		return config, nil
	}})
}

// DialPeer connects with mutual TLS to the node at address, whose certificate must be valid for peerName.
func (i *NodeIdentity) DialPeer(ctx context.Context, peerName, address string) (net.Conn, error) {
	config := i.buildConfig()
	config.ServerName = peerName
	return (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
}

// Authorities returns the trusted authorities. The pointer changes at each reload.
func (i *NodeIdentity) Authorities() *x509.CertPool { return i.value.Load().authorities }

func (i *NodeIdentity) buildConfig() *tls.Config {
	material := i.value.Load()
	return &tls.Config{
		Certificates: []tls.Certificate{material.certificate},
		RootCAs:      material.authorities,
		ClientCAs:    material.authorities,
		MinVersion:   tls.VersionTLS13,
	}
}

// LoadClientTLS returns a client configuration that trusts only the authorities in the PEM file at path.
func LoadClientTLS(path string) (*tls.Config, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	authorities, err := parseAuthorities(path, content)
	if err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: authorities}, nil
}

func parseAuthorities(path string, content []byte) (*x509.CertPool, error) {
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s contains no PEM certificate", path)
	}
	return authorities, nil
}
