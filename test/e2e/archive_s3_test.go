//go:build s3

package e2e_test

import (
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"

	"github.com/to-harbor/plimsoll/internal/archive/archivetest"
	"github.com/to-harbor/plimsoll/internal/archive/bucket"
	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

var weedPath = flag.String("weed", "weed", "the SeaweedFS executable")

const s3Identities = `{"identities": [{"name": "plimsoll", "credentials": [{"accessKey": "access", "secretKey": "secret"}], "actions": ["Admin", "Read", "Write", "List"]}]}`

// startS3 returns the URL of path in an empty bucket. It puts the credentials into the environment, which nodes and commands inherit.
func startS3(t *testing.T) (formatURL func(path string) string) {
	directory := t.TempDir()
	arguments := []string{
		"server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=1024", "-volume.max=16",
		"-volume.minFreeSpace=64MiB", "-s3", "-s3.port.iceberg=0", "-s3.config=" + harness.WriteFile(t, "s3.json", s3Identities),
	}
	var endpoint string
	for _, name := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		port, err := localcell.ReservePort()
		require.NoError(t, err)
		t.Cleanup(port.Release)
		_, number, _ := net.SplitHostPort(port.Address)
		t.Cleanup(func() {
			sockets, _ := filepath.Glob("/tmp/seaweedfs-*-" + number + ".sock")
			for _, socket := range sockets {
				_ = os.Remove(socket)
			}
		})
		arguments, endpoint = append(arguments, "-"+name+"="+number), "http://"+port.Address
	}
	log, err := os.Create(filepath.Join(t.TempDir(), "weed.log"))
	require.NoError(t, err)
	server := exec.CommandContext(t.Context(), *weedPath, arguments...)
	server.Dir, server.Stdout, server.Stderr = directory, log, log
	server.Env = append(os.Environ(), "WEED_MASTER_VOLUME_GROWTH_COPY_1=1")
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_, _ = server.Wait(), log.Close()
		if t.Failed() {
			t.Log(readFile(t, log.Name()))
		}
	})
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "access", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	formatURL = func(path string) string {
		return fmt.Sprintf("s3://plimsoll%s?endpoint=%s&region=us-east-1&use_path_style=true", path, endpoint)
	}
	opened, err := blob.OpenBucket(t.Context(), formatURL(""))
	require.NoError(t, err)
	defer opened.Close()
	var s3Client *s3.Client
	require.True(t, opened.As(&s3Client))
	ctx := t.Context()
	harness.WaitUntil(t, func(t *assert.CollectT) {
		_, _ = s3Client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("plimsoll")}) // The write shows a failure.
		// After its first write, a new server holds up the others for 15 s.
		for _, key := range []string{"first-probe", "second-probe"} {
			require.NoError(t, opened.WriteAll(ctx, key, []byte(key), nil))
		}
	})
	return formatURL
}

func TestS3(t *testing.T) {
	formatURL := startS3(t)
	t.Run("store", func(t *testing.T) {
		store, err := bucket.Open(t.Context(), formatURL("/store"))
		require.NoError(t, err)
		archivetest.CheckStore(t, store)
	})
	t.Run("loss of a cell", func(t *testing.T) { checkLossOfCell(t, formatURL("/fleet/archive")) })
	t.Run("wrong credentials", func(t *testing.T) {
		t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
		_, stderr := harness.RunCommand(t, 2, "restore", "--trial", "--data-dir", t.TempDir(), "--from", formatURL("/fleet/archive"))
		require.Contains(t, stderr, "SignatureDoesNotMatch")
	})
}
