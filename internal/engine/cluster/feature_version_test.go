package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/to-harbor/plimsoll/internal/engine/cluster"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// Offline checks evaluate every rule, so no other test notices a rule that a cell can never activate.
func TestEveryRuleHasASupportedFeatureVersion(t *testing.T) {
	for _, rule := range rules.List() {
		assert.Positive(t, rule.FeatureVersion, rule.Name)
		assert.LessOrEqual(t, rule.FeatureVersion, cluster.MaxFeatureVersion, rule.Name)
	}
}
