// Package bucket opens the store that archive.url names: a directory, S3, Google Cloud Storage or Azure Blob Storage.
package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"cloud.google.com/go/storage"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/aws/smithy-go"
	"gocloud.dev/blob"
	_ "gocloud.dev/blob/azureblob" // Registers azblob://.
	_ "gocloud.dev/blob/gcsblob"   // Registers gs://.
	_ "gocloud.dev/blob/s3blob"    // Registers s3://.

	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/config"
)

const (
	// A request times out after requestTimeout. An upload gets requestTimeoutPerMiB more for each MiB, and a download
	// gets requestTimeout again for each downloadChunkBytes, because many share the bandwidth.
	requestTimeout       = 10 * time.Second
	requestTimeoutPerMiB = 2 * time.Second
	downloadChunkBytes   = 256 << 10
	listPageSize         = 1000
)

type store struct {
	bucket *blob.Bucket
	// downloadTimeout is requestTimeout, except in tests.
	downloadTimeout time.Duration
}

// Open returns the store at address, a valid archive.url. Credentials come from the environment.
func Open(ctx context.Context, address string) (archive.Store, error) {
	location, err := config.ParseArchiveURL(address)
	if err != nil {
		return nil, err
	}
	if location.Scheme == "file" {
		opened := directoryStore{root: filepath.Clean(location.Path)}
		if err := opened.checkRoot(); err != nil {
			return nil, err
		}
		return opened, nil
	}
	prefix := strings.Trim(location.Path, "/")
	location.Path, location.RawPath = "", ""
	opened, err := blob.OpenBucket(ctx, location.String())
	if err == nil && prefix != "" {
		opened = blob.PrefixedBucket(opened, prefix+"/")
	}
	return &store{bucket: opened, downloadTimeout: requestTimeout}, err
}

// isObjectAbsent reports whether err is the store's own answer that the object does not exist. gcerrors.NotFound is not
// that: it includes any S3 error whose text contains "301", a 403 of Google Cloud Storage, and a failed DNS lookup for Azure.
func isObjectAbsent(err error) bool {
	if answer, isS3 := errors.AsType[smithy.APIError](err); isS3 {
		// The answer to a HEAD request, which precedes a deletion, has no body and so only the generic code.
		return answer.ErrorCode() == "NoSuchKey" || answer.ErrorCode() == "NotFound"
	}
	return errors.Is(err, storage.ErrObjectNotExist) || bloberror.HasCode(err, bloberror.BlobNotFound)
}

func (s *store) Put(ctx context.Context, key string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+time.Duration(len(data)>>20)*requestTimeoutPerMiB)
	defer cancel()
	return s.bucket.WriteAll(ctx, key, data, &blob.WriterOptions{ContentType: "application/octet-stream"})
}

func (s *store) Get(ctx context.Context, key string) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(s.downloadTimeout, func() { cancel(fmt.Errorf("the download of %s has stalled for %s", key, s.downloadTimeout)) })
	defer timer.Stop()
	data, err := s.download(ctx, key, func() { timer.Reset(s.downloadTimeout) })
	switch {
	case err == nil:
		return data, nil
	case isObjectAbsent(err):
		return nil, archive.ErrMissing
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	default:
		return nil, err
	}
}

func (s *store) download(ctx context.Context, key string, onProgress func()) ([]byte, error) {
	reader, err := s.bucket.NewReader(ctx, key, nil)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	var data bytes.Buffer
	for err == nil {
		onProgress()
		_, err = io.CopyN(&data, reader, downloadChunkBytes)
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	if int64(data.Len()) < reader.Size() {
		return nil, fmt.Errorf("the download of %s has ended after %d of %d bytes", key, data.Len(), reader.Size())
	}
	return data.Bytes(), nil
}

func (s *store) List(ctx context.Context, directory string) (names []string, err error) {
	err = s.visitKeys(ctx, &blob.ListOptions{Prefix: directory, Delimiter: "/"}, func(key string) error {
		names = append(names, strings.TrimSuffix(strings.TrimPrefix(key, directory), "/"))
		return nil
	})
	slices.Sort(names)
	return slices.Compact(names), err
}

func (s *store) visitKeys(ctx context.Context, options *blob.ListOptions, visit func(key string) error) error {
	for token := blob.FirstPageToken; len(token) > 0; {
		pageContext, cancel := context.WithTimeout(ctx, requestTimeout)
		page, next, err := s.bucket.ListPage(pageContext, token, listPageSize, options)
		cancel()
		for index := 0; err == nil && index < len(page); index++ {
			err = visit(page[index].Key)
		}
		if err != nil {
			return err
		}
		token = next
	}
	return nil
}

func (s *store) DeleteAll(ctx context.Context, prefix string) error {
	return s.visitKeys(ctx, &blob.ListOptions{Prefix: prefix}, func(key string) error {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if err := s.bucket.Delete(ctx, key); !isObjectAbsent(err) {
			return err
		}
		return nil
	})
}

func (s *store) Close() error { return s.bucket.Close() }
