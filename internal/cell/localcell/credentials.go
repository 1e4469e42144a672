package localcell

import (
	"crypto/tls"
	"os"
	"path/filepath"
	"time"

	"github.com/to-harbor/plimsoll/internal/security"
)

const certificateValidity = 365 * 24 * time.Hour

// Credentials holds the certificates and tokens of a secured cell.
type Credentials struct {
	Directory     string
	AuthorityFile string
	// TokensFile is the nodes' token file. They reload it within a second of a change.
	TokensFile string
	// AdminToken is the secret of an admin token, and AdminTokenFile a file that contains it.
	AdminToken, AdminTokenFile string
	// TLS is a client configuration that trusts AuthorityFile.
	TLS *tls.Config
}

func createCredentials(directory string) (*Credentials, error) {
	const firstNode = "n1"
	c := &Credentials{
		Directory:      directory,
		AuthorityFile:  security.GetCertificateFiles(directory, firstNode).Authority,
		TokensFile:     filepath.Join(directory, "tokens.yaml"),
		AdminTokenFile: filepath.Join(directory, "admin.token"),
	}
	err := c.IssueCertificate(firstNode)
	if err != nil {
		return nil, err
	}
	if c.TLS, err = security.LoadClientTLS(c.AuthorityFile); err != nil {
		return nil, err
	}
	c.AdminToken, err = security.CreateToken(c.TokensFile, security.Token{Name: "admin", Role: security.RoleAdmin})
	if err != nil {
		return nil, err
	}
	return c, os.WriteFile(c.AdminTokenFile, []byte(c.AdminToken), 0o600)
}

// IssueCertificate creates or renews the certificate of a node.
func (c *Credentials) IssueCertificate(nodeName string) error {
	return security.IssueNodeCertificate(c.Directory, nodeName, nil, certificateValidity)
}

func (c *Credentials) buildServeArguments(nodeName string) []string {
	files := security.GetCertificateFiles(c.Directory, nodeName)
	return []string{
		"--tls-cert", files.Certificate, "--tls-key", files.Key, "--tls-ca", files.Authority, "--tokens", c.TokensFile,
	}
}
