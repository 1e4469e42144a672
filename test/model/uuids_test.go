package model_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/test/model"
)

func TestResizedEntryIsNewerThanEqualEntryOfSameVersion(t *testing.T) {
	t.Parallel()
	const entry, claim = `{"pool":"p","device":"d0"}`, `"allocate":{"claim":"c","namespace":"ns","devices":[`
	first := []string{
		`"put_pool":{"name":"p","devices":[{"name":"d0","shareable":true,"capacity":{"m":9},"uuid":"old"}]}`,
		claim + `{"pool":"p","device":"d0","amounts":{"m":1}}]}`,
	}
	changes := []string{
		`"put_pool":{"name":"p","devices":[{"name":"d0","shareable":true,"capacity":{"m":9},"uuid":"new"},{"name":"d1","uuid":"new"}]}`,
		claim + `{"pool":"p","device":"d0","amounts":{"m":1}},` + entry + `]}`,
		claim + entry + `,` + entry + `]}`,
	}
	last := []string{claim + entry + `,{"pool":"p","device":"d1"}]}`}
	for name, bodies := range map[string][]string{
		"separate actions": changes,
		"transaction":      {`"transaction":{"parts":1,"changes":[{` + strings.Join(changes, "},{") + `}]}`},
	} {
		t.Run(name, func(t *testing.T) {
			reference, checked := model.NewLedger(model.PricingFrozen), ledger.New(ledgerCluster, ledger.Options{Shards: 1})
			var modelRules []api.Rule
			var output ledger.Output
			for index, body := range slices.Concat(first, bodies, last) {
				actions, err := action.ParseJSONLines(fmt.Appendf(nil, `{"cluster":%q,"version":%d,%s}`, ledgerCluster, index+1, body))
				require.NoError(t, err)
				modelRules, output = reference.Apply(&actions[0]), checked.Apply([]*action.Action{&actions[0]}, time.Unix(1_800_000_000, 0))
			}
			require.Len(t, output.Alerts, 1)
			require.Equal(t, []api.Rule{api.RuleDeviceConflict}, output.Alerts[0].Rules, "rules of the ledger")
			require.Equal(t, []api.Rule{api.RuleDeviceConflict}, modelRules, "rules of the model")
		})
	}
}
