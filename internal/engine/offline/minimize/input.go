package minimize

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/engine/offline/export"
	"github.com/to-harbor/plimsoll/internal/source/actionfile"
)

var errExport = errors.New("an export cannot be minimized, because it starts with a binary ledger instead of actions; record the cluster with `plimsoll agent --output`")

// readCluster returns the actions of all epochs of the cluster of epochName.
func readCluster(ctx context.Context, options Options, epochName string) (actions []action.Action, err error) {
	clusterName, _ := action.SplitEpoch(epochName)
	reader := actionfile.Reader[[]action.Action]{
		OpenInput: func(index int) (io.ReadCloser, error) { return actionfile.Open(options.Paths[index], options.Stdin) },
		ParseLines: func(lines []byte) ([]action.Action, error) {
			if bytes.HasPrefix(lines, []byte(export.Signature)) {
				return nil, errExport
			}
			parsed, err := action.ParseJSONLines(lines)
			return slices.DeleteFunc(parsed, func(read action.Action) bool {
				name, _ := action.SplitEpoch(read.Cluster)
				return name != clusterName
			}), err
		},
	}
	err = reader.Read(ctx, options.Paths, func(parsed []action.Action) error {
		actions = append(actions, parsed...)
		return nil
	})
	return actions, err
}
