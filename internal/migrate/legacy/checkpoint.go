package legacy

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/to-harbor/plimsoll/internal/base/codec"
	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/migrate/ledgerv2"
	"github.com/to-harbor/plimsoll/internal/migrate/legacy/chain"
)

// The entries of a checkpoint, besides its manifest.
const (
	controlFileName        = "control.json"
	evaluatorDirectoryName = "evaluator"
	// VerdictsDirectoryName holds the verdict store.
	VerdictsDirectoryName = "verdicts"
)

const evaluatorFormat = "plimsoll-evaluator/2"

// SavedControl is the contents of control.json. The evaluator of the same checkpoint is at cut State.LastCut, and the
// verdict store and the extensions are at cut State.ResultNumber.
type SavedControl struct {
	State ControlState `json:"state"`
	// Uncommitted holds the results of the cuts between the two.
	Uncommitted []EncodedResult   `json:"uncommitted_results"`
	Extensions  map[string][]byte `json:"extensions"`
}

// ReadControl returns the control state of the checkpoint in checkpointPath, or that of an empty log if it is "".
func ReadControl(disk vfs.FS, checkpointPath string) (*SavedControl, error) {
	saved := &SavedControl{State: ControlState{Config: &config.Config{}}}
	if checkpointPath == "" {
		return saved, nil
	}
	document, err := platform.ReadFile(disk, disk.PathJoin(checkpointPath, controlFileName))
	if err != nil {
		return nil, err
	}
	return saved, json.Unmarshal(document, saved)
}

// OpenEvaluator returns the evaluator of the checkpoint in checkpointPath, or an empty one if that is "". The caller
// closes its Store.
func OpenEvaluator(checkpointPath string, storage kv.Options, ledgerOptions ledger.Options, logger *slog.Logger) (*Evaluator, error) {
	e := &Evaluator{
		SharedState: SharedState{Moves: map[string]MoveState{}}, Epochs: map[string][]*Epoch{},
		ledgerOptions: ledgerOptions, logger: logger, byName: map[string]*Epoch{}, scheduled: map[string]*Epoch{},
	}
	if checkpointPath != "" {
		checkpointPath = storage.FS.PathJoin(checkpointPath, evaluatorDirectoryName)
	}
	store, err := kv.Open(checkpointPath, storage, evaluatorFormat, e.restoreState)
	if err != nil {
		return nil, fmt.Errorf("open the evaluator: %w", err)
	}
	e.Store = store
	return e, nil
}

// restoreState leaves every epoch scheduled, so that the next cut finds their unfinished work.
func (e *Evaluator) restoreState(store *kv.Store, reader codec.StreamReader) error {
	e.Store = store
	if err := reader.ReadJSON(&e.SharedState); err != nil {
		return err
	}
	epochs, err := e.readEpochs(reader)
	for _, epoch := range epochs {
		e.addEpoch(epoch)
	}
	return err
}

type storedEpoch struct {
	Name     string       `json:"name"`
	Chain    *chain.State `json:"chain"`
	Reported ChainState   `json:"reported"`
}

// readEpochs reads a list of epochs, and then the ledger of each.
func (e *Evaluator) readEpochs(reader codec.StreamReader) (epochs []*Epoch, err error) {
	var list []storedEpoch
	if err := reader.ReadJSON(&list); err != nil {
		return nil, err
	}
	var loads errgroup.Group
	loads.SetLimit(runtime.GOMAXPROCS(0))
	for _, stored := range list {
		var records net.Buffers
		if records, err = readRecords(reader); err != nil {
			break
		}
		epoch := &Epoch{Name: stored.Name, Reported: stored.Reported}
		if stored.Chain != nil {
			epoch.Chain = chain.New(epoch.Name, e.Store, *stored.Chain)
		}
		if len(records) > 0 {
			loads.Go(func() (err error) {
				if epoch.Ledger, err = ledgerv2.Load(&records, epoch.Name, e.ledgerOptions); err != nil {
					return fmt.Errorf("load the ledger of cluster %s: %w", epoch.Name, err)
				}
				return nil
			})
		}
		epochs = append(epochs, epoch)
	}
	return epochs, cmp.Or(loads.Wait(), err)
}

// readRecords reads through the next empty record.
func readRecords(reader codec.StreamReader) (records net.Buffers, err error) {
	for {
		record, err := reader.ReadRecord()
		if err != nil || len(record) == 0 {
			return records, err
		}
		records = append(records, record)
	}
}

// CheckEvaluatorFormat reads only the format of the evaluator in the checkpoint in checkpointPath.
func CheckEvaluatorFormat(disk vfs.FS, checkpointPath string) error {
	return kv.ReadState(disk, disk.PathJoin(checkpointPath, evaluatorDirectoryName), evaluatorFormat, func(codec.StreamReader) error { return nil })
}
