package verdict

import (
	"errors"
	"fmt"
	"io"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/codec"
	"github.com/to-harbor/plimsoll/internal/evaluator"
)

// WriteTransfer writes transfer with the cluster's verdicts, lost windows and source faults. Its alerts stay in the
// feed of this cell. The store must have applied the result of transfer.SealCut.
func (s *Store) WriteTransfer(transfer *evaluator.Transfer, output io.Writer) error {
	s.mutex.RLock()
	clusters, cut := s.copyEpochs(transfer.Name), s.state.Cut
	s.mutex.RUnlock()
	if cut < transfer.SealCut {
		return fmt.Errorf("the verdict store is at cut %d, before cut %d that sealed cluster %s", cut, transfer.SealCut, transfer.Name)
	}
	return transfer.Write(output, func(writer codec.StreamWriter) error {
		if err := errors.Join(writer.WriteJSON(clusters), s.store.Dump(writer, evaluator.ListEpochPrefixes(transfer.Name)...)); err != nil {
			return err
		}
		for _, written := range clusters {
			if err := s.recheckRetained(written.Cluster, written.ExpiredVersion); err != nil {
				return err
			}
		}
		return nil
	})
}

// copyEpochs returns a copy of each epoch of baseName. The caller holds mutex.
func (s *Store) copyEpochs(baseName string) (clusters []cluster) {
	for name, c := range s.state.Clusters {
		if candidate, _ := action.SplitEpoch(name); candidate == baseName {
			clusters = append(clusters, *c)
		}
	}
	return clusters
}

// applyImport applies a command that the evaluator has accepted, and whose transfer it has verified.
func (s *Store) applyImport(command evaluator.Command) error {
	if command.Kind == evaluator.CommandImportChunk {
		return command.StageChunk(s.store)
	}
	prefixes := evaluator.ListEpochPrefixes(command.Name)
	for _, replaced := range s.copyEpochs(command.Name) {
		delete(s.state.Clusters, replaced.Cluster)
	}
	if err := s.store.DeletePrefixes(prefixes...); err != nil {
		return err
	}
	reader, err := command.OpenTransfer(s.store)
	if err != nil {
		return err
	}
	var clusters []cluster
	if err := reader.ReadJSON(&clusters); err != nil {
		return err
	}
	for _, imported := range clusters {
		imported.attach(s.store)
		s.state.Clusters[imported.Cluster] = &imported
		s.publishSummary(&imported)
	}
	loadedBytes, err := s.store.Load(reader, prefixes...)
	s.state.Retention.Verdicts.TotalBytes += loadedBytes
	return errors.Join(err, command.DiscardChunks(s.store))
}
