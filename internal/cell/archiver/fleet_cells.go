package archiver

import (
	"context"

	"github.com/to-harbor/plimsoll/internal/archive"
)

// ListCells returns the name of the cell of each timeline of the fleet fleetID. It needs an archive, but no grant.
func (a *Archiver) ListCells(ctx context.Context, fleetID string) (names []string, err error) {
	store, err := a.openStore(ctx, a.Node.Config().Archive.URL)
	if err != nil {
		return nil, err
	}
	timelines, err := archive.ListTimelines(ctx, store)
	for _, timeline := range timelines {
		if timeline.Grant.FleetID == fleetID && timeline.Grant.Cell != "" {
			names = append(names, timeline.Grant.Cell)
		}
	}
	return names, err
}
