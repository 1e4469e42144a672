package chain

import (
	"fmt"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/kv"
)

// RebuildFromStore fills in the sizes of the waiting actions and the received parts, for a State that lacks them.
// The key-value store must be exactly as new as that State.
func (c *Chain) RebuildFromStore() error {
	waiting := &c.state.Waiting
	waiting.LedgerBytes, waiting.ActionBytes = 0, 0
	for index := range waiting.Blocks {
		entries, err := waiting.readBlock(&waiting.Blocks[index])
		if err != nil {
			return err
		}
		for _, e := range entries {
			waiting.LedgerBytes += e.growthBytes
			waiting.ActionBytes += int64(e.sizeBytes)
		}
	}
	for index := range c.state.Assemblies {
		if err := c.rebuildAssembly(&c.state.Assemblies[index]); err != nil {
			return err
		}
	}
	return nil
}

func (c *Chain) rebuildAssembly(assembly *Assembly) error {
	expectedCount := assembly.ReceivedCount
	*assembly = Assembly{
		Version: assembly.Version, PrevVersion: assembly.PrevVersion, IsTransaction: assembly.IsTransaction,
		PartCount: assembly.PartCount, Received: make([]byte, (assembly.PartCount+7)/8),
	}
	start, end := c.getPartKey(tableParts, assembly.Version, 0), c.getPartKey(tableParts, assembly.Version, assembly.PartCount)
	err := c.store.Scan(start, end, func(stored kv.Entry) error {
		parts, err := action.DecodeBlock(stored.Value)
		if err == nil {
			assembly.countPart(&parts[0])
		}
		return err
	})
	if err == nil && assembly.ReceivedCount != expectedCount {
		err = fmt.Errorf("version %d has %d stored parts, expected %d", assembly.Version, assembly.ReceivedCount, expectedCount)
	}
	return err
}
