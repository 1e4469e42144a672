package display

import (
	"cmp"
	"io"
	"strconv"
	"strings"

	"github.com/to-harbor/plimsoll/api"
)

// WriteMembers writes a table of the members of a cell and the logs that each leads.
func WriteMembers(w io.Writer, health *api.Health) error {
	ledLogs := map[string][]string{health.ControlLeader: {"control"}}
	for _, shard := range health.Shards {
		ledLogs[shard.Leader] = append(ledLogs[shard.Leader], strconv.Itoa(shard.Shard))
	}
	rows := [][]string{{"NAME", "ADDRESS", "ROLE", "STATE", "LEADS"}}
	for _, member := range health.Members {
		role := "learner"
		if member.Voter {
			role = "voter"
		}
		state := cmp.Or(string(member.Phase), "UNREACHABLE")
		rows = append(rows, []string{member.Name, member.Address, role, state, strings.Join(ledLogs[member.Name], ",")})
	}
	if health.MembershipChanging {
		rows = append(rows, nil, []string{"A membership change is in progress."})
	}
	return WriteTable(w, rows)
}
