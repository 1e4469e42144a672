package display

import (
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// incidentRunbooks has the runbooks of the lasting incidents that no rule of the ledger raises.
var incidentRunbooks = map[api.Rule]rules.Runbook{
	api.IncidentCellUnreachable: {
		Check:  "the output of plimsoll cells list, the nodes of that cell, and the network between the cells.",
		Fix:    "start the cell's nodes or repair the network. Replace a cell that is lost.",
		Clears: "when the cell answers again, or has left the fleet.",
	},
	api.IncidentClusterUnchecked: {
		Check: "the cluster's reason in the output of plimsoll status, and the log of its agent.",
		Fix: "start the agent, or restore its connection to the cell and to the API server. " +
			"For a gap, have the source send the missing versions or a snapshot. For a cluster that no longer exists, list it in retired_clusters.",
		Clears: "when the cluster is current again.",
	},
	api.IncidentLedgerStopped: {
		Check:  "whether plimsoll status reports a failed evaluation or a ledger over its limit, and the logs of the nodes.",
		Fix:    "raise limits.ledger_bytes or --memory-limit for a ledger over its limit, and have the source send a snapshot.",
		Clears: "when the ledger evaluates actions again.",
	},
}
