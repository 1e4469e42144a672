// Package bucket opens the store that archive.url names: a directory, S3, Google Cloud Storage or Azure Blob Storage.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"gocloud.dev/blob"
	_ "gocloud.dev/blob/azureblob" // Registers azblob://.
	"gocloud.dev/blob/fileblob"
	_ "gocloud.dev/blob/gcsblob" // Registers gs://.
	_ "gocloud.dev/blob/s3blob"  // Registers s3://.
	"gocloud.dev/gcerrors"

	"github.com/to-harbor/plimsoll/internal/archive"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/config"
)

const (
	// A request times out after requestTimeout, and an upload gets requestTimeoutPerMiB more for each MiB.
	requestTimeout       = 10 * time.Second
	requestTimeoutPerMiB = 2 * time.Second
	downloadTimeout      = 2 * time.Minute
	listPageSize         = 1000
)

type store struct {
	bucket *blob.Bucket
	// directory is empty unless the store is one.
	directory string
}

// Open returns the store at address, a valid archive.url. Credentials come from the environment.
func Open(ctx context.Context, address string) (archive.Store, error) {
	location, err := config.ParseArchiveURL(address)
	if err != nil {
		return nil, err
	}
	if location.Scheme == "file" {
		opened := &store{directory: filepath.Clean(location.Path)}
		if err := opened.checkDirectory(); err != nil {
			return nil, err
		}
		opened.bucket, err = fileblob.OpenBucket(opened.directory, &fileblob.Options{NoTempDir: true, Metadata: fileblob.MetadataDontWrite, DirFileMode: platform.DirectoryMode})
		return opened, err
	}
	prefix := strings.Trim(location.Path, "/")
	location.Path, location.RawPath = "", ""
	opened, err := blob.OpenBucket(ctx, location.String())
	if err == nil && prefix != "" {
		opened = blob.PrefixedBucket(opened, prefix+"/")
	}
	return &store{bucket: opened}, err
}

// checkDirectory keeps an archive whose volume is not mounted from being created on the disk below it.
func (s *store) checkDirectory() error {
	if s.directory == "" {
		return nil
	}
	info, err := os.Stat(s.directory)
	if err == nil && !info.IsDir() {
		return fmt.Errorf("%s is not a directory", s.directory)
	}
	return err
}

func (s *store) Put(ctx context.Context, key string, data []byte) error {
	if err := s.checkDirectory(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+time.Duration(len(data)>>20)*requestTimeoutPerMiB)
	defer cancel()
	err := s.bucket.WriteAll(ctx, key, data, &blob.WriterOptions{ContentType: "application/octet-stream"})
	// fileblob syncs nothing.
	for path := key; err == nil && s.directory != ""; path = filepath.Dir(path) {
		if err = platform.SyncPath(vfs.Default, filepath.Join(s.directory, path)); path == "." {
			break
		}
	}
	return err
}

func (s *store) Get(ctx context.Context, key string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, downloadTimeout)
	defer cancel()
	data, err := s.bucket.ReadAll(ctx, key)
	if gcerrors.Code(err) == gcerrors.NotFound {
		return nil, archive.ErrMissing
	}
	return data, err
}

func (s *store) List(ctx context.Context, directory string) (names []string, err error) {
	if s.directory != "" {
		return s.listDirectory(directory)
	}
	err = s.visitKeys(ctx, &blob.ListOptions{Prefix: directory, Delimiter: "/"}, func(key string) error {
		names = append(names, strings.TrimSuffix(strings.TrimPrefix(key, directory), "/"))
		return nil
	})
	slices.Sort(names)
	return slices.Compact(names), err
}

// listDirectory stands in for fileblob, which takes an unreadable directory for an empty one, and reads it again for each page.
func (s *store) listDirectory(directory string) (names []string, err error) {
	entries, err := os.ReadDir(filepath.Join(s.directory, directory))
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil, s.checkDirectory()
	}
	for _, entry := range entries {
		// The root of a file system has this directory, which only its owner can read.
		if entry.Name() != "lost+found" {
			names = append(names, entry.Name())
		}
	}
	return names, err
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

func (s *store) DeleteAll(ctx context.Context, directory string) error {
	if s.directory != "" {
		return os.RemoveAll(filepath.Join(s.directory, directory))
	}
	return s.visitKeys(ctx, &blob.ListOptions{Prefix: directory}, func(key string) error {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if err := s.bucket.Delete(ctx, key); gcerrors.Code(err) != gcerrors.NotFound {
			return err
		}
		return nil
	})
}

func (s *store) Close() error { return s.bucket.Close() }
