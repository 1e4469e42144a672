package config

import (
	"errors"
	"slices"
	"strings"

	"github.com/pmezard/go-difflib/difflib"
	"sigs.k8s.io/yaml"
)

// FormatDifference returns a unified diff of the YAML forms of two configurations, or "" if they are equal.
func FormatDifference(before, after *Config) (string, error) {
	beforeText, beforeErr := yaml.Marshal(before)
	afterText, afterErr := yaml.Marshal(after)
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return "", err
	}
	return difflib.GetUnifiedDiffString(difflib.UnifiedDiff{
		A: slices.Collect(strings.Lines(string(beforeText))), B: slices.Collect(strings.Lines(string(afterText))),
		FromFile: "before", ToFile: "after", Context: 3,
	})
}
