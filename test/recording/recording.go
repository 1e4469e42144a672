// Package recording loads whole recordings into memory, for tests.
package recording

import (
	"context"
	"os"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
)

// ReadAll returns every action of the files, in file and line order.
func ReadAll(ctx context.Context, paths ...string) ([]action.Action, error) {
	var all []action.Action
	err := actionfile.Read(ctx, paths, os.Stdin, func(actions []action.Action) error {
		all = append(all, actions...)
		return nil
	})
	return all, err
}
