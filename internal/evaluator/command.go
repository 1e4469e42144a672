package evaluator

import (
	"github.com/to-harbor/plimsoll/internal/codec"
)

// CommandKind is a step of moving a cluster between cells. The values are stored.
type CommandKind uint8

// The command kinds.
const (
	// CommandSeal makes the source cell drop every later action of the cluster, so that its state is static.
	CommandSeal CommandKind = iota + 1
	// CommandImportChunk stages Data as chunk Index of a transfer in the target cell.
	CommandImportChunk
	// CommandFinishImport replaces the cluster with the transfer in the chunks from 0 to Index-1, and unseals it.
	// It has no effect if the transfer is incomplete, corrupt, or of another cluster or generation, or if the
	// cell has unsealed state of the cluster.
	CommandFinishImport
	// CommandDrop frees the chains and ledgers that were sealed at Generation. The cluster stays sealed.
	CommandDrop
)

// Command is an item of Cut.Commands. Repeating one has no further effect.
type Command struct {
	Kind CommandKind
	// Name is a cluster name without an epoch suffix, and stands for all its epochs.
	Name string
	// Generation numbers the moves of Name. Except for CommandDrop, it must exceed MoveState.Generation.
	Generation uint64
	// TransferID separates the chunks of concurrent attempts.
	TransferID uint64
	Index      uint64
	Data       []byte
}

// Encode returns the item of Cut.Commands.
func (c Command) Encode() []byte { return c.appendBinary(nil) }

func (c Command) appendBinary(buffer []byte) []byte {
	buffer = codec.AppendUints(buffer, uint64(c.Kind), c.Generation, c.TransferID, c.Index)
	return codec.AppendBytes(codec.AppendBytes(buffer, c.Name), c.Data)
}

// readCommand returns a command whose Data aliases the decoder's input.
func readCommand(decoder *codec.Decoder) Command {
	return Command{
		Kind: CommandKind(decoder.ReadUint()), Generation: decoder.ReadUint(), TransferID: decoder.ReadUint(), Index: decoder.ReadUint(),
		Name: string(decoder.ReadBytes()), Data: decoder.ReadBytes(),
	}
}
