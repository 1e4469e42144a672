package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/client"
)

// checkArchivedCursor refuses a cursor whose seq the archive of cell has with another generation. A cursor just before
// an alert has that alert's generation, so the next seq counts too.
func checkArchivedCursor(ctx context.Context, directory *client.Client, cell string, query api.AlertQuery) error {
	if query.After == 0 || query.Generation == nil {
		return nil
	}
	isLost := false
	err := directory.ScanArchivedAlerts(ctx, cell, query.After-1, api.AlertFilter{}, func(alert api.Alert) error {
		isLost = (isLost || alert.Seq == query.After) && alert.Generation != *query.Generation
		if !isLost || alert.Seq > query.After {
			return errLimitReached
		}
		return nil
	})
	switch {
	case err != nil && !errors.Is(err, errLimitReached) && client.GetStatusCode(err) != http.StatusGone:
		return err
	case isLost:
		return fmt.Errorf("the alert of cell %s with seq %d and generation %d was lost in a restore or a forced recovery; "+
			"read that cell again from the start, and deduplicate by id", cell, query.After, *query.Generation)
	}
	return nil
}
