package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

const (
	authorityName     = "ca"
	authorityValidity = 10 * 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates for nodes whose clocks are behind.
	clockSkewAllowance = time.Hour
)

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9][A-Za-z0-9._-]*$`)

// GetCertificateFiles returns the paths at which IssueNodeCertificate writes the files of nodeName.
func GetCertificateFiles(directory, nodeName string) CertificateFiles {
	return CertificateFiles{
		Certificate: filepath.Join(directory, nodeName+".crt"),
		Key:         filepath.Join(directory, nodeName+".key"),
		Authority:   filepath.Join(directory, authorityName+".crt"),
	}
}

// IssueNodeCertificate writes a new key and certificate for nodeName to directory, signed by the authority in
// that directory. It creates the authority if there is none. The certificate is valid for nodeName, for hosts
// (DNS names or IP addresses) and for loopback.
func IssueNodeCertificate(directory, nodeName string, hosts []string, validity time.Duration) error {
	if nodeName == authorityName || !hostNamePattern.MatchString(nodeName) {
		return fmt.Errorf("invalid node name %q: expected a DNS name other than %q", nodeName, authorityName)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: nodeName},
		NotAfter:    time.Now().Add(validity),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range append([]string{nodeName, "localhost", "127.0.0.1", "::1"}, hosts...) {
		switch address := net.ParseIP(host); {
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case hostNamePattern.MatchString(host):
			template.DNSNames = append(template.DNSNames, host)
		default:
			return fmt.Errorf("invalid host %q: expected a DNS name or an IP address, without a port", host)
		}
	}
	authority, err := openAuthority(directory)
	if err != nil {
		return fmt.Errorf("open the certificate authority in %s: %w", directory, err)
	}
	return writeCertificate(GetCertificateFiles(directory, nodeName), template, &authority)
}

// openAuthority creates an authority only if both of its files are missing, so it never replaces one.
func openAuthority(directory string) (tls.Certificate, error) {
	files := GetCertificateFiles(directory, authorityName)
	_, certificateErr := os.Stat(files.Certificate)
	_, keyErr := os.Stat(files.Key)
	if errors.Is(certificateErr, fs.ErrNotExist) && errors.Is(keyErr, fs.ErrNotExist) {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return tls.Certificate{}, err
		}
		template := &x509.Certificate{
			Subject:               pkix.Name{CommonName: "Plimsoll certificate authority"},
			NotAfter:              time.Now().Add(authorityValidity),
			KeyUsage:              x509.KeyUsageCertSign,
			IsCA:                  true,
			BasicConstraintsValid: true,
			MaxPathLenZero:        true,
		}
		if err := writeCertificate(files, template, nil); err != nil {
			return tls.Certificate{}, err
		}
	}
	return tls.LoadX509KeyPair(files.Certificate, files.Key)
}

// writeCertificate generates a key and its certificate, which is self-signed if issuer is nil.
func writeCertificate(files CertificateFiles, template *x509.Certificate, issuer *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-clockSkewAllowance)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writePEM(files.Key, "PRIVATE KEY", keyDER, 0o600); err != nil {
		return err
	}
	return writePEM(files.Certificate, "CERTIFICATE", certificateDER, 0o644)
}

func writePEM(path, blockType string, content []byte, mode fs.FileMode) error {
	return replaceFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), mode)
}
