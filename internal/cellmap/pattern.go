package cellmap

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/to-harbor/plimsoll/action"
)

var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,62}$`)

// ValidateName checks the name of a cell, or of a cluster without its epoch.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("name %.100q does not match %s", name, namePattern)
	}
	return nil
}

// ValidatePattern checks that pattern is a cluster name without an epoch, or a prefix of one followed by "*".
func ValidatePattern(pattern string) error {
	if pattern != "*" && !namePattern.MatchString(strings.TrimSuffix(pattern, "*")) {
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
