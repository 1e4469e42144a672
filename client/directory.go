package client

import (
	"context"
	"fmt"
	"net/http"

	"github.com/to-harbor/plimsoll/api"
)

// FindDirectory returns the name of the cell that keeps the directory. Unlike CellMap, it works before that is complete.
// It needs an admin token.
func (c *Client) FindDirectory(ctx context.Context) (string, error) {
	var report struct {
		CellMap api.CellMap `json:"cell_map"`
	}
	err := c.Call(ctx, http.MethodGet, "/v1/directory", nil, &report)
	return report.CellMap.Directory, err
}

// InitializeFleet creates the directory of a new fleet from the cell map file of its cell. It has no effect on a fleet that
// exists. Its error is retryable while a cell of that file does not answer.
func (c *Client) InitializeFleet(ctx context.Context) error {
	directory, err := c.FindDirectory(ctx)
	if err != nil {
		return err
	}
	return c.ChangeCell(ctx, directory, api.CellChange{Initializes: true})
}

// FetchDirectoryMap returns the cell map of the directory's cell, which a call of CellMap must have named. That of
// another cell is a copy, and can lag.
func (c *Client) FetchDirectoryMap(ctx context.Context) (api.CellMap, error) {
	c.mutex.Lock()
	directory := c.routes.Load().CellMap().Directory
	pool := c.cellPools[directory]
	c.mutex.Unlock()
	if pool == nil {
		return api.CellMap{}, fmt.Errorf("the cell map has no servers for the directory's cell %q", directory)
	}
	return fetchCellMap(ctx, "", pool)
}
