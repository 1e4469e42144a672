package display

import (
	"fmt"
	"math/big"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
)

// maxListedShares keeps a description short enough for a page.
const maxListedShares = 16

func formatLimitAmount(status *api.LimitStatus, amount int64) string {
	return action.FormatAmount(big.NewInt(amount), status.Unit)
}

// SummarizeUsage returns "tenant acme holds 10 of 8 under the limit h100".
func SummarizeUsage(status *api.LimitStatus, usage *api.TenantUsage) string {
	return Escape(fmt.Sprintf("tenant %s holds %s of %s under the limit %s", usage.Tenant,
		formatLimitAmount(status, usage.Used), formatLimitAmount(status, status.Limit), status.Name))
}

// DescribeShares returns escaped lines with the share and the version of each cluster, and with what is not counted.
func DescribeShares(status *api.LimitStatus, usage *api.TenantUsage) []string {
	shares := make([]string, len(usage.Shares))
	for index, share := range usage.Shares {
		shares[index] = fmt.Sprintf("%s in %s at version %d", formatLimitAmount(status, share.Amount), share.Cluster, share.Version)
	}
	lines := []string{Escape("Shares: " + JoinFirst(shares, maxListedShares) + ".")}
	if len(status.Unchecked) > 0 {
		lines = append(lines, Escape("Unchecked, and not counted: "+JoinFirst(status.Unchecked, maxListedShares)+"."))
	}
	return lines
}

// DescribeLimit returns escaped lines on a limit, with each tenant above it, or else the largest.
func DescribeLimit(status *api.LimitStatus) []string {
	lines := []string{Escape(fmt.Sprintf("%s: %s", status.Name, status.State))}
	for index := range status.Tenants {
		if usage := &status.Tenants[index]; index == 0 || usage.Used > status.Limit {
			lines = append(lines, "  "+SummarizeUsage(status, usage)+". "+DescribeShares(status, usage)[0])
		}
	}
	for _, unchecked := range status.Unchecked {
		lines = append(lines, "  unchecked: "+Escape(unchecked))
	}
	return lines
}
