package incident

import "context"

// ProposeRecoveredAlerts lets the webhooks for alerts get the feed up to lastSeq, which includes alerts that no result has
// announced. It needs feature.RecoveredAlertDelivery, and can be repeated.
func ProposeRecoveredAlerts(ctx context.Context, proposer Proposer, lastSeq uint64) error {
	return proposer.Propose(ctx, MachineName, encodeJSON(command{RecoveredAlertSeq: lastSeq}))
}
