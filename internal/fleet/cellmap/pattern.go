package cellmap

import (
	"fmt"
	"strings"

	"github.com/to-harbor/plimsoll/action"
)

// ValidateName checks the name of a cell, or of a cluster without its epoch.
func ValidateName(name string) error {
	if err := action.ValidateClusterName(name); err != nil {
		return fmt.Errorf("name %w", err)
	}
	return nil
}

// ValidatePattern checks that pattern is a cluster name without an epoch, or a prefix of one followed by "*".
func ValidatePattern(pattern string) error {
	if pattern != "*" && action.ValidateClusterName(strings.TrimSuffix(pattern, "*")) != nil {
		return fmt.Errorf(`invalid cluster pattern %q: expected a name without an epoch, or a prefix and "*"`, pattern)
	}
	return nil
}

// MatchPattern reports whether pattern matches cluster in any epoch.
func MatchPattern(pattern, cluster string) bool {
	name, _ := action.SplitEpoch(cluster)
	prefix, isPrefix := strings.CutSuffix(pattern, "*")
	return name == pattern || isPrefix && strings.HasPrefix(name, prefix)
}
