package agent

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/time/rate"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/platform"
)

const grantPollInterval = 2 * time.Second

// GrantClient is the part of *client.Client that a GrantFile uses.
type GrantClient interface {
	RecordGrant(token string)
	Download(ctx context.Context, cluster, path string) (io.ReadCloser, error)
}

// GrantFile stores the term of the cluster's cell, so that a restarted agent sends nothing to an earlier instance of that cell.
type GrantFile struct {
	path   string
	cell   GrantClient
	stored string
}

// OpenGrantFile passes cell the grant at path, if there is one. Call it before the first request.
func OpenGrantFile(path string, cell GrantClient) (*GrantFile, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	cell.RecordGrant(string(content))
	return &GrantFile{path: path, cell: cell, stored: string(content)}, nil
}

// StoreGrants replaces the file whenever the grant changes, until ctx ends. The client refuses the replies of an earlier term.
func (g *GrantFile) StoreGrants(ctx context.Context, options Options) {
	warning := rate.Sometimes{Interval: warningInterval}
	_ = pollUntil(ctx, grantPollInterval, func(ctx context.Context) (bool, error) {
		// The agent's other calls report a cell that does not answer.
		grant, _ := g.readGrant(ctx, options.Cluster)
		if grant == "" || grant == g.stored {
			return false, nil
		}
		err := platform.ReplaceFile(g.path, func(file *os.File) error {
			_, err := file.WriteString(grant)
			return err
		})
		if err == nil {
			g.stored = grant
		} else {
			warning.Do(func() { options.Logger.Warn("cannot store the term of the cell", "error", err) })
		}
		return false, nil
	})
}

func (g *GrantFile) readGrant(ctx context.Context, cluster string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	body, err := g.cell.Download(ctx, cluster, "/v1/actions/watermark")
	if err != nil {
		return "", err
	}
	defer body.Close()
	var watermark api.Watermark
	err = json.NewDecoder(body).Decode(&watermark)
	return watermark.Grant, err
}
