package security

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"os"
	"syscall"

	"github.com/to-harbor/plimsoll/internal/base/textfile"
)

// HasStaleKeyMount reports whether the certificate file is for a new key that this process cannot read, because the key
// file is a mount of a deleted file. A subpath of a Kubernetes Secret is one from its update until the container restarts.
func (i *NodeIdentity) HasStaleKeyMount() bool {
	certificatePath, keyPath := i.paths[0], i.paths[1]
	if info, err := os.Stat(keyPath); err != nil || info.Sys().(*syscall.Stat_t).Nlink > 0 {
		return false
	}
	content, _ := textfile.Read(certificatePath) // Watch reports the error.
	block, _ := pem.Decode(content)
	if block == nil {
		return false
	}
	renewed, err := x509.ParseCertificate(block.Bytes)
	if err != nil || i.nodeName != "" && renewed.VerifyHostname(i.nodeName) != nil {
		return false
	}
	key, isComparable := renewed.PublicKey.(interface{ Equal(crypto.PublicKey) bool })
	return isComparable && !key.Equal(i.value.Load().certificate.Leaf.PublicKey)
}
