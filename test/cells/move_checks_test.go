package cells_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/cell/localcell"
	"github.com/to-harbor/plimsoll/test/harness"
)

func TestMoveIsRefusedIfTheTargetHasOtherSettings(t *testing.T) {
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	source, target := fleet.Cells[0], fleet.Cells[1]
	applyConfig := func(cell *localcell.Cell, text string) {
		runCommand(t, cell, 0, "config", "apply", harness.WriteFile(t, "config.yaml", text))
	}
	const ratio = "oversubscription: [{cluster: eu-1, resource: cpu, ratio: 2}]\n"
	receivers := "receivers: [{name: on-call, alertmanager: {urls: ['" + source.Nodes[0].URL + "']}}]\n"
	sendViolations(t, operator, "eu-1:1")
	applyConfig(source, ratio+receivers)
	require.Contains(t, runCommand(t, source, 2, "cells", "move", "eu-1", "america"), "oversubscription")
	applyConfig(target, ratio)
	require.Contains(t, runCommand(t, source, 2, "cells", "move", "eu-1", "america"), "receivers")
	applyConfig(target, ratio+strings.Replace(receivers, "name:", "filter: {severity: warning}, name:", 1))
	require.Contains(t, runCommand(t, source, 2, "cells", "move", "eu-1", "america"), "receivers")
	applyConfig(target, ratio+receivers+"limits: {ledger_bytes: 1}")
	require.Contains(t, runCommand(t, source, 2, "cells", "move", "eu-1", "america"), "limits.ledger_bytes")
	sendViolations(t, operator, "eu-1:2")

	applyConfig(target, "oversubscription: [{cluster: us-1, resource: cpu, ratio: 3}, {resource: cpu, ratio: 2}]\n"+receivers)
	runCommand(t, source, 0, "cells", "move", "eu-1", "america")
}

func TestMoveIsRefusedIfTheTargetRetainsFewerVerdicts(t *testing.T) {
	fleet, operator := startFleet(t, regions[:2], localcell.Options{NodeCount: 1})
	source, target := fleet.Cells[0], fleet.Cells[1]
	setRetention := func(text string) {
		runCommand(t, target, 0, "config", "apply", "--allow-deletion", harness.WriteFile(t, "config.yaml", "retention: "+text))
	}
	sendViolations(t, operator, "eu-1:1")
	setRetention("{verdict_age: 10s}")
	require.Contains(t, runCommand(t, source, 2, "cells", "move", "eu-1", "america"), "retention.verdict_age")
	setRetention("{verdict_bytes: 1}")
	require.Contains(t, runCommand(t, source, 2, "cells", "move", "eu-1", "america"), "retention.verdict_bytes")
	setRetention("{verdict_age: 9000h, verdict_bytes: 100Mi}")
	runCommand(t, source, 0, "cells", "move", "eu-1", "america")
}
