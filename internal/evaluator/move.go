package evaluator

import (
	"cmp"
	"errors"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/codec"
)

// MoveState says where a cluster is in its moves between cells. It is zero for one that has never moved.
type MoveState struct {
	// Generation is that of the last CommandSeal or CommandFinishImport that took effect, and Cut is its cut.
	Generation uint64 `json:"generation"`
	Cut        uint64 `json:"cut"`
	Sealed     bool   `json:"sealed,omitempty"`
	Dropped    bool   `json:"dropped,omitempty"`
}

// MoveState returns the state of the cluster name, which has no epoch suffix.
func (e *Evaluator) MoveState(name string) MoveState { return e.position.Moves[name] }

// applyCommand returns only storage errors: an error for invalid input would stop every node at the same cut.
func (e *Evaluator) applyCommand(encoded []byte) error {
	decoder := codec.NewDecoder(encoded)
	command := readCommand(decoder)
	if err := cmp.Or(decoder.Finish(), action.ValidateCluster(command.Name)); err != nil {
		e.options.Logger.Error("ignoring an invalid command", "cut", e.position.Cut, "error", err)
		return nil
	}
	move := e.position.Moves[command.Name]
	switch {
	case !e.isSelected(command.Name):
	case command.Kind == CommandDrop && move.Sealed && command.Generation == move.Generation:
		return e.dropEpochs(command.Name)
	case command.Generation <= move.Generation:
	case command.Kind == CommandSeal:
		e.position.Moves[command.Name] = MoveState{Generation: command.Generation, Cut: e.position.Cut, Sealed: true, Dropped: move.Dropped}
		e.scheduleEpochs(command.Name)
	case command.Kind == CommandImportChunk:
		e.imports = append(e.imports, command)
		return command.StageChunk(e.store)
	case command.Kind == CommandFinishImport:
		return e.finishImport(command)
	}
	return nil
}

// dropEpochs frees the state of a cluster that is sealed or unknown.
func (e *Evaluator) dropEpochs(name string) error {
	if move := e.position.Moves[name]; move.Sealed {
		move.Dropped = true
		e.position.Moves[name] = move
	}
	for _, c := range e.epochs[name] {
		c.chain, c.ledger = nil, nil
	}
	return e.store.DeletePrefixes(ListEpochPrefixes(name)...)
}

func (e *Evaluator) finishImport(command Command) error {
	imported, err := e.readTransfer(command)
	if err != nil {
		e.options.Logger.Warn("ignoring an import", "cluster", command.Name, "generation", command.Generation, "error", err)
		return e.store.Err()
	}
	for _, replaced := range e.epochs[command.Name] {
		delete(e.clusters, replaced.name)
		e.scheduled = slices.DeleteFunc(e.scheduled, func(c *cluster) bool { return c == replaced })
	}
	delete(e.epochs, command.Name)
	e.position.Moves[command.Name] = MoveState{Generation: command.Generation, Cut: e.position.Cut}
	for _, c := range imported {
		if c.chain != nil {
			c.chain.ForgetCutNumbers()
		}
		e.addCluster(c)
	}
	e.imports = append(e.imports, command)
	return command.DiscardChunks(e.store)
}

func (e *Evaluator) readTransfer(command Command) ([]*cluster, error) {
	if len(e.epochs[command.Name]) > 0 && !e.position.Moves[command.Name].Sealed {
		return nil, errors.New("this cell already evaluates the cluster")
	}
	reader, err := command.OpenTransfer(e.store)
	if err != nil {
		return nil, err
	}
	for isVerdictRecord := true; isVerdictRecord; {
		record, err := reader.ReadRecord()
		if isVerdictRecord = len(record) > 0; err != nil {
			return nil, err
		}
	}
	imported, err := e.readClusters(reader)
	if err == nil {
		err = e.dropEpochs(command.Name)
	}
	if err != nil {
		return nil, err
	}
	if _, err := e.store.Load(reader, ListEpochPrefixes(command.Name)...); err != nil {
		return nil, errors.Join(err, e.dropEpochs(command.Name))
	}
	return imported, nil
}
