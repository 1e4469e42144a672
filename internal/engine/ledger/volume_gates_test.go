package ledger

import (
	"fmt"
	"testing"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

func TestPathOnAnyNodeAndFirstWriteConflictOnlyFromFeatureVersion4(t *testing.T) {
	formatHold := func(holder, tenant, volume string, isShared bool) string {
		return fmt.Sprintf(`"put_charges":{"holder":%q,"namespace":%q,"existing":true,"charges":[{"family":"volume","counter":%q,"shared":%t}]}`,
			holder, tenant, volume, isShared)
	}
	for version, expected := range map[int][]api.Rule{feature.Release030: nil, feature.Release031: {api.RuleVolumeConflict}} {
		s := newScript(t)
		s.Configure(nil, version)
		s.requireSafe(formatTenantNamespace("acme"), formatTenantNamespace("globex"), formatHold("a", "acme", "local/n/data/acme", false),
			formatHold("b", "acme", "nfs/data", true), formatHold("c", "globex", "nfs/data", true))
		s.requireRules(formatHold("d", "globex", "local/*/data", true), expected...)
		s.requireRules(formatHold("e", "globex", "nfs/data", false), expected...)
	}
}
