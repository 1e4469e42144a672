package security

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKeyMountIsStaleOnlyForACertificateOfAnotherKey(t *testing.T) {
	directory := t.TempDir()
	unmounted, files := issueIdentity(t, directory, "n1", time.Hour), GetCertificateFiles(directory, "n1")
	// As a bind mount does, the path of a descriptor outlasts the deletion of its file.
	keyFile, err := os.Open(files.Key)
	require.NoError(t, err)
	defer keyFile.Close()
	mounted, err := LoadNodeIdentity(CertificateFiles{files.Certificate, fmt.Sprint("/dev/fd/", keyFile.Fd()), files.Authority})
	require.NoError(t, err)
	require.NoError(t, mounted.CheckNodeName("n1"))

	require.NoError(t, os.Remove(files.Key))
	require.False(t, mounted.HasStaleKeyMount(), "the certificate is for the same key")
	issueIdentity(t, directory, "n1", time.Hour)
	require.True(t, mounted.HasStaleKeyMount())
	require.False(t, unmounted.HasStaleKeyMount())

	issueIdentity(t, directory, "n2", time.Hour)
	require.NoError(t, os.Rename(GetCertificateFiles(directory, "n2").Certificate, files.Certificate))
	require.False(t, mounted.HasStaleKeyMount(), "a restart would refuse the certificate")
	require.NoError(t, os.Truncate(files.Certificate, 0))
	require.False(t, mounted.HasStaleKeyMount())
}
