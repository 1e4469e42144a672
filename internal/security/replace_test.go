package security

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestReplacedFilesKeepOwnerAndGroup(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file to another user")
	}
	const serviceID = 65534
	directory := t.TempDir()
	tokenPath, keyPath := filepath.Join(directory, "tokens.yaml"), GetCertificateFiles(directory, "n1").Key
	_, err := CreateToken(tokenPath, Token{Name: "leaked", Role: RoleAdmin})
	require.NoError(t, err)
	require.NoError(t, IssueNodeCertificate(directory, "n1", nil, time.Hour))
	require.NoError(t, os.Chown(tokenPath, serviceID, serviceID))
	require.NoError(t, os.Chown(keyPath, serviceID, serviceID))

	require.NoError(t, RevokeToken(tokenPath, "leaked"))
	require.NoError(t, IssueNodeCertificate(directory, "n1", nil, time.Hour))
	for _, path := range []string{tokenPath, keyPath} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		owner := info.Sys().(*syscall.Stat_t)
		require.Equal(t, []uint32{serviceID, serviceID}, []uint32{owner.Uid, owner.Gid}, path)
	}
}

func TestRevocationFollowsSymbolicLink(t *testing.T) {
	path, link := filepath.Join(t.TempDir(), "tokens.yaml"), filepath.Join(t.TempDir(), "tokens.yaml")
	_, err := CreateToken(path, Token{Name: "leaked", Role: RoleAdmin})
	require.NoError(t, err)
	require.NoError(t, os.Symlink(path, link))
	require.NoError(t, RevokeToken(link, "leaked"))
	file, err := ReadTokenFile(path)
	require.NoError(t, err)
	require.Empty(t, file.Tokens)
}

func TestConcurrentTokenEditsAllApply(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.yaml")
	var expectedNames, names []string
	var edits errgroup.Group
	for index := range 20 {
		oldName, newName := fmt.Sprint("old-", index), fmt.Sprint("new-", index)
		expectedNames = append(expectedNames, newName)
		edits.Go(func() error {
			for _, name := range []string{oldName, newName} {
				if _, err := CreateToken(path, Token{Name: name, Role: RoleRead}); err != nil {
					return err
				}
			}
			return RevokeToken(path, oldName)
		})
	}
	require.NoError(t, edits.Wait())
	file, err := ReadTokenFile(path)
	require.NoError(t, err)
	for _, token := range file.Tokens {
		names = append(names, token.Name)
	}
	require.ElementsMatch(t, expectedNames, names)
}

func TestSecretFileMayHaveByteOrderMark(t *testing.T) {
	for _, content := range []string{"\xef\xbb\xbfab\r\n", "\xff\xfea\x00b\x00\r\x00\n\x00"} {
		path := filepath.Join(t.TempDir(), "token")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		secret, err := ReadSecretFile(path)
		require.NoError(t, err)
		require.Equal(t, "ab", secret)
	}
}
