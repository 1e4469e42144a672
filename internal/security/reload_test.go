package security

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReloadRefusesCertificateThatPeersWouldRefuse(t *testing.T) {
	for expectedError, issue := range map[string]func(directory string) CertificateFiles{
		"not n1": func(directory string) CertificateFiles {
			issueIdentity(t, directory, "n3", time.Hour)
			return GetCertificateFiles(directory, "n3")
		},
		"expired": func(directory string) CertificateFiles {
			issueIdentity(t, directory, "n1", -time.Minute)
			return GetCertificateFiles(directory, "n1")
		},
		"unknown authority": func(string) CertificateFiles {
			directory := t.TempDir()
			issueIdentity(t, directory, "n1", time.Hour)
			return GetCertificateFiles(directory, "n1")
		},
	} {
		directory := t.TempDir()
		identity, peer := issueIdentity(t, directory, "n1", time.Hour), issueIdentity(t, directory, "n2", time.Hour)
		require.NoError(t, identity.CheckNodeName("n1"))
		wrong, live := issue(directory), GetCertificateFiles(directory, "n1")
		require.NoError(t, os.Rename(wrong.Certificate, live.Certificate))
		require.NoError(t, os.Rename(wrong.Key, live.Key))
		_, err := identity.reload()
		require.ErrorContains(t, err, expectedError)
		require.NoError(t, runHandshake(t, identity, peer.NewPeerClientTLS(), "n1"))
	}
}

func TestFollowedAuthoritiesOutlastAnInvalidFile(t *testing.T) {
	directory, nextDirectory := t.TempDir(), t.TempDir()
	first, second := issueIdentity(t, directory, "n1", time.Hour), issueIdentity(t, nextDirectory, "n1", time.Hour)
	path := GetCertificateFiles(directory, "n1").Authority
	getAuthorities, err := FollowAuthorities(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, 0))
	require.True(t, first.Authorities().Equal(getAuthorities()))
	require.NoError(t, os.Rename(GetCertificateFiles(nextDirectory, "n1").Authority, path))
	require.True(t, second.Authorities().Equal(getAuthorities()))
}
