package bucket

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"syscall"
	"testing"
	"time"

	"cloud.google.com/go/storage"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/archive"
)

// openMockS3 returns a store whose requests go to handler, without retries.
func openMockS3(t *testing.T, handler http.HandlerFunc) archive.Store {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "access", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull, "AWS_MAX_ATTEMPTS": "1",
	} {
		t.Setenv(name, value)
	}
	opened, err := Open(t.Context(), "s3://plimsoll/archive?region=us-east-1&use_path_style=true&endpoint="+server.URL)
	require.NoError(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func TestOnlyTheStoresOwnCodeMeansAbsent(t *testing.T) {
	statuses := map[string]int{"NoSuchKey": 404, "NoSuchBucket": 404, "AccessDenied": 403, "InvalidRequest": 400, "ObjectNotInActiveTierError": 403}
	opened := openMockS3(t, func(w http.ResponseWriter, r *http.Request) {
		code := path.Base(r.URL.Path)
		w.Header().Set("X-Amz-Request-Id", "A301B")
		w.WriteHeader(statuses[code])
		fmt.Fprintf(w, "<Error><Code>%s</Code><RequestId>A301B</RequestId></Error>", code)
	})
	for code := range statuses {
		_, err := opened.Get(t.Context(), code)
		require.Error(t, err)
		require.Equal(t, code == "NoSuchKey", archive.IsContentError(err), "%s: %v", code, err)
	}
	for err, expected := range map[error]bool{
		storage.ErrObjectNotExist: true, storage.ErrBucketNotExist: false, &net.DNSError{Err: "no such host"}: false,
		&azcore.ResponseError{StatusCode: 404, ErrorCode: "BlobNotFound"}: true, &azcore.ResponseError{StatusCode: 404, ErrorCode: "ContainerNotFound"}: false,
	} {
		require.Equal(t, expected, isObjectAbsent(err), "%#v", err)
	}
}

func TestStalledDownloadTimesOut(t *testing.T) {
	contents := bytes.Repeat([]byte("x"), 3*downloadChunkBytes)
	opened := openMockS3(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", fmt.Sprint(len(contents)))
		switch path.Base(r.URL.Path) {
		case "whole":
			_, _ = w.Write(contents)
			return
		case "body":
			_, _ = w.Write(contents[:2*downloadChunkBytes])
		}
		<-r.Context().Done()
	})
	data, err := opened.Get(t.Context(), "whole")
	require.NoError(t, err)
	require.True(t, bytes.Equal(contents, data))
	opened.(*store).downloadTimeout = 100 * time.Millisecond
	for _, key := range []string{"header", "body"} {
		_, err := opened.Get(t.Context(), key)
		require.ErrorContains(t, err, "has stalled for 100ms")
	}
}

func TestFailedWriteLeavesNoObject(t *testing.T) {
	const maxFileBytes = 4 << 20
	opened, err := Open(t.Context(), t.TempDir())
	require.NoError(t, err)
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: maxFileBytes, Max: original.Max}))
	err = opened.Put(t.Context(), "log/segment", make([]byte, 2*maxFileBytes))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &original))
	require.ErrorIs(t, err, syscall.EFBIG)
	names, err := opened.List(t.Context(), "log/")
	require.NoError(t, err)
	require.Empty(t, names)
}
