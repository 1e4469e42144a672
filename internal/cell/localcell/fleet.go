package localcell

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"k8s.io/apimachinery/pkg/util/wait"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
	"github.com/to-harbor/plimsoll/internal/fleet/cellmap"
)

const confirmationPollInterval = 20 * time.Millisecond

// Fleet is several cells that share a cell map and, if secured, their credentials.
type Fleet struct {
	// Cells is in the order of CellMap.Cells.
	Cells       []*Cell
	CellMap     api.CellMap
	CellMapFile string
	// Directory holds all files of the fleet. Close removes it.
	Directory string

	options     Options
	credentials *Credentials
}

// NewDefaultCells returns the definitions of cells c1 to cN, which share all clusters by hash.
func NewDefaultCells(cellCount int) []api.Cell {
	cells := make([]api.Cell, cellCount)
	for i := range cells {
		cells[i] = api.Cell{Name: fmt.Sprintf("c%d", i+1), Default: true}
	}
	return cells
}

// StartFleet starts one cell with options for each of definitions, whose Servers it ignores, and waits until
// all are ready.
func StartFleet(ctx context.Context, definitions []api.Cell, options Options) (*Fleet, error) {
	directory, err := os.MkdirTemp(options.ParentDirectory, "plimsoll-fleet-")
	if err != nil {
		return nil, err
	}
	fleet := &Fleet{
		CellMap:     api.CellMap{Cells: slices.Clone(definitions)},
		CellMapFile: filepath.Join(directory, "cells.yaml"),
		Directory:   directory,
	}
	if err = fleet.createCells(options); err == nil {
		err = runConcurrently(ctx, fleet.Cells, (*Cell).Start)
	}
	if err == nil {
		err = fleet.Cells[0].InitializeFleet(ctx)
	}
	if err == nil {
		err = runConcurrently(ctx, fleet.Cells, (*Cell).WaitUntilConfirmed)
	}
	if err != nil {
		return nil, errors.Join(err, fleet.Close())
	}
	return fleet, nil
}

func (f *Fleet) createCells(options Options) (err error) {
	f.options = options
	f.options.ParentDirectory = f.Directory
	if options.Secure {
		if f.credentials, err = createCredentials(filepath.Join(f.Directory, "credentials")); err != nil {
			return err
		}
	}
	for i, definition := range f.CellMap.Cells {
		cell, err := f.createCell(definition.Name, f.CellMapFile)
		if err != nil {
			return err
		}
		f.CellMap.Cells[i].Servers = cell.URLs()
	}
	f.CellMap.Directory = f.CellMap.Cells[0].Name
	return cellmap.WriteFile(f.CellMapFile, f.CellMap.Cells)
}

func (f *Fleet) createCell(name, cellMapFile string) (*Cell, error) {
	options := f.options
	options.Arguments = slices.Concat(options.Arguments, []string{"--cell-map", cellMapFile, "--cell", name})
	cell, err := newCell(options, f.credentials)
	if err == nil {
		f.Cells = append(f.Cells, cell)
	}
	return cell, err
}

// StartCell starts a further cell, with a cell map of only the directory's cell and itself. It lists it in CellMapFile,
// but does not add it to the directory.
func (f *Fleet) StartCell(ctx context.Context, name string) (*Cell, error) {
	cellMapFile := filepath.Join(f.Directory, "cell-"+name+".yaml")
	cell, err := f.createCell(name, cellMapFile)
	if err != nil {
		return nil, err
	}
	definition := api.Cell{Name: name, Servers: cell.URLs()}
	f.CellMap.Cells = append(f.CellMap.Cells, definition)
	if err := cellmap.WriteFile(cellMapFile, []api.Cell{f.CellMap.Cells[0], definition}); err != nil {
		return nil, err
	}
	listed, err := cellmap.ReadFile(f.CellMapFile)
	if err != nil {
		return nil, err
	}
	others := slices.DeleteFunc(listed.Cells, func(other api.Cell) bool { return other.Name == name })
	if err := cellmap.WriteFile(f.CellMapFile, append(others, definition)); err != nil {
		return nil, err
	}
	return cell, cell.Start(ctx)
}

// InitializeFleet creates the directory of the fleet that c, which must be ready, belongs to.
func (c *Cell) InitializeFleet(ctx context.Context) error {
	return wait.PollUntilContextCancel(ctx, confirmationPollInterval, true, func(ctx context.Context) (bool, error) {
		switch err := c.Nodes[0].Client.InitializeFleet(ctx); {
		case err != nil && client.IsRetryable(err):
			return false, nil
		case client.GetStatusCode(err) == http.StatusNotFound || client.GetStatusCode(err) == http.StatusBadRequest:
			return true, nil // Options.Binary is an earlier release, whose fleet forms by itself.
		default:
			return true, err
		}
	})
}

// WaitUntilConfirmed waits until no node of a fleet's cell waits for the directory.
func (c *Cell) WaitUntilConfirmed(ctx context.Context) error {
	return runConcurrently(ctx, c.Nodes, func(node *Node, ctx context.Context) error {
		return wait.PollUntilContextCancel(ctx, confirmationPollInterval, true, func(ctx context.Context) (bool, error) {
			status, err := node.Client.Status(ctx)
			return status.Ready && !status.AwaitsDirectory, err
		})
	})
}

// Close kills every node and removes Directory.
func (f *Fleet) Close() error {
	var errs []error
	for _, cell := range f.Cells {
		errs = append(errs, cell.Close())
	}
	return errors.Join(append(errs, os.RemoveAll(f.Directory))...)
}

// runConcurrently calls run for each item, and returns the first error after cancelling the other calls.
func runConcurrently[T any](ctx context.Context, items []T, run func(T, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, item := range items {
		group.Go(func() error { return run(item, ctx) })
	}
	return group.Wait()
}
