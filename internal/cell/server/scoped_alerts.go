package server

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/verdict"
	"github.com/to-harbor/plimsoll/internal/cell/scope"
)

// scopedPageLength is the number of alerts that one step of the search for the newest ones in a scope reads.
const scopedPageLength = 512

// scanAlerts is store.ScanAlerts within the scope of ctx. Limit and Newest count only the alerts in that scope.
func scanAlerts(ctx context.Context, store *verdict.Store, query api.AlertQuery, visit func(seq uint64, line []byte) error) (uint64, error) {
	own := getScope(ctx)
	if own == nil {
		return store.ScanAlerts(query, visit)
	}
	if len(own.Tenants) == 1 {
		query.Tenant = own.Tenants[0] // The store has an index for it.
	}
	remainingCount := query.Limit
	if query.Limit = 0; query.Newest > 0 {
		after, err := seekNewestInScope(ctx, store, query)
		if err != nil {
			return query.After, err
		}
		remainingCount, query.After, query.Newest = query.Newest, after, 0
	}
	var lastSeq uint64
	cursor, err := store.ScanAlerts(query, func(seq uint64, line []byte) error {
		selected, err := selectAlertLine(own, &query.AlertFilter, line)
		if selected == nil {
			return errors.Join(err, ctx.Err())
		}
		if err := visit(seq, selected); err != nil {
			return err
		}
		if lastSeq, remainingCount = seq, remainingCount-1; remainingCount == 0 {
			return errLimitReached
		}
		return nil
	})
	if errors.Is(err, errLimitReached) {
		return lastSeq, nil
	}
	return cursor, err
}

// seekNewestInScope returns the cursor that precedes the newest query.Newest matches in the scope of ctx.
func seekNewestInScope(ctx context.Context, store *verdict.Store, query api.AlertQuery) (uint64, error) {
	missingCount := query.Newest
	for query.Newest = scopedPageLength; ctx.Err() == nil; {
		alerts, err := store.ListAlerts(query)
		if err != nil {
			return 0, err
		}
		for _, alert := range slices.Backward(alerts) {
			if selected, isVisible := getScope(ctx).SelectAlert(alert); isVisible && query.Matches(&selected) {
				if missingCount--; missingCount == 0 {
					return alert.Seq - 1, nil
				}
			}
		}
		if len(alerts) < scopedPageLength {
			return query.After, nil
		}
		query.Before = alerts[0].Seq
	}
	return 0, ctx.Err()
}

// selectAlertLine returns the part of a stored line that own covers, or nil unless that part matches filter.
func selectAlertLine(own *scope.Scope, filter *api.AlertFilter, line []byte) ([]byte, error) {
	if own == nil {
		return line, nil
	}
	var alert api.Alert
	if err := json.Unmarshal(line, &alert); err != nil {
		return nil, err
	}
	selected, isVisible := own.SelectAlert(alert)
	if !isVisible || !filter.Matches(&selected) {
		return nil, nil
	}
	encoded, err := json.Marshal(selected)
	if err != nil {
		return nil, err
	}
	return append(encoded, '\n'), nil
}
