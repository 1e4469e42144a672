package e2e_test

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/test/harness"
)

// formatRange returns format for each index from start to end, excluding end. format must use the index as %[1]d.
func formatRange(format string, start, end int) (items []string) {
	for index := start; index < end; index++ {
		items = append(items, fmt.Sprintf(format, index))
	}
	return items
}

// TestNoInputHasQuadraticCost has sizes that take a few CPU seconds at linear cost, and minutes at quadratic cost.
func TestNoInputHasQuadraticCost(t *testing.T) {
	const (
		size      = 30_000
		namespace = `"put_namespace":{"name":"n%[1]d","tenant":"t%[1]d"}`
		policy    = `"put_policy":{"namespace":"n%[1]d","name":"open","from_namespaces":[{}]}`
		allocate  = `"allocate":{"claim":"c%[1]d","namespace":"system","devices":[{"pool":"p","device":"d%[1]d"}]}`
	)
	formatPool := func(start int) []string {
		devices := strings.Join(formatRange(`{"name":"d%[1]d","consumes":{"m":1}}`, start, start+size), ",")
		return []string{fmt.Sprintf(`"put_pool":{"name":"p","counters":{"m":%d},"devices":[%s]}`, size, devices)}
	}
	formatTenants := func(count int) []string {
		return []string{formatSnapshot(append(formatRange(namespace, 0, count), formatRange(policy, 0, size)...)...)}
	}
	ratios := formatRange(`{"resource":"cpu","ratio":2,"node_selector":{"match_labels":{"k":"v%[1]d"}}}`, 0, size/3)
	for name, test := range map[string]struct {
		settings string
		bodies   [][]string
		summary  string
	}{
		"SnapshotAddsATenant":        {"{}", [][]string{formatTenants(size), formatTenants(size + 1)}, "0 safe, 2 violations"},
		"NewTenantsWithOpenPolicies": {"{}", [][]string{strings.Split(strings.Join(formatRange(namespace+"\n"+policy, 0, size), "\n"), "\n")}, "2 safe, 59,998 violations"},
		"OvercommitsAfterARepublish": {
			"{}", [][]string{formatPool(0), formatRange(allocate, 0, size), formatPool(size), formatRange(allocate, size, 2*size)},
			"30,002 safe, 30,000 violations",
		},
		"ManyRatios": {
			`{"oversubscription":[` + strings.Join(ratios, ",") + "]}",
			[][]string{
				{`"put_node":{"name":"a","capacity":{"cpu":1000000},"labels":{"k":"other"}}`},
				formatRange(`"bind":{"pod":"p%[1]d","namespace":"system","node":"a","requests":{"cpu":1}}`, 0, 10*size),
			},
			"300,001 safe",
		},
	} {
		t.Run(name, func(t *testing.T) {
			var lines []string
			for _, body := range slices.Concat(test.bodies...) {
				lines = append(lines, fmt.Sprintf(`{"cluster":"a","version":%d,%s}`, len(lines)+1, body))
			}
			ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
			defer cancel()
			command := exec.CommandContext(ctx, harness.Binary, "check", "--config", harness.WriteFile(t, "config.yaml", test.settings), "-")
			command.Stdin = strings.NewReader(strings.Join(lines, "\n"))
			output, _ := command.CombinedOutput() // Its last line shows the outcome.
			require.NoError(t, ctx.Err())
			require.Contains(t, string(output[max(0, len(output)-500):]), test.summary)
		})
	}
}
