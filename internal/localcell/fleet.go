package localcell

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cellmap"
)

// Fleet is several cells that share a cell map and, if secured, their credentials.
type Fleet struct {
	// Cells is in the order of CellMap.Cells.
	Cells       []*Cell
	CellMap     api.CellMap
	CellMapFile string
	// Directory holds all files of the fleet. Close removes it.
	Directory string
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
	if err != nil {
		return nil, errors.Join(err, fleet.Close())
	}
	return fleet, nil
}

func (f *Fleet) createCells(options Options) (err error) {
	options.ParentDirectory = f.Directory
	sharedArguments := slices.Concat(options.Arguments, []string{"--cell-map", f.CellMapFile})
	var credentials *Credentials
	if options.Secure {
		if credentials, err = createCredentials(filepath.Join(f.Directory, "credentials")); err != nil {
			return err
		}
	}
	for i, definition := range f.CellMap.Cells {
		options.Arguments = slices.Concat(sharedArguments, []string{"--cell", definition.Name})
		cell, err := newCell(options, credentials)
		if err != nil {
			return err
		}
		f.Cells = append(f.Cells, cell)
		f.CellMap.Cells[i].Servers = cell.URLs()
	}
	return cellmap.WriteFile(f.CellMapFile, f.CellMap.Cells)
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
