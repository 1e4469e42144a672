package cells_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUsageSumsBothSidesOfARestore(t *testing.T) {
	cell, operator := startArchivedCell(t)
	sendTenantPod(t, operator, "eu-1")
	waitUntilCellsAreArchived(t, operator)
	since := time.Now()
	waitUntilCellsAreArchived(t, operator)
	restoreCellInMode(t, cell, backUpCell(t, cell), "--replace=standalone")
	waitUntilCellsAreArchived(t, operator)
	waitUntilCellsAreArchived(t, operator)
	output := runCommand(t, cell, 0, "usage", "--tenant=acme", "--output=json", "--since", since.Format(time.RFC3339Nano))
	require.Contains(t, output, "a time that the archive lacks")
	require.Contains(t, output, `"uncertain":true`)
}
