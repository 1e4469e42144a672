package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pmezard/go-difflib/difflib"
	"sigs.k8s.io/yaml"
)

// yamlEscapePattern matches the characters that JSON leaves unescaped, and that YAML reads only as an escape sequence.
var yamlEscapePattern = regexp.MustCompile(`[\x{7f}-\x{9f}\x{fffe}\x{ffff}]`)

// FormatYAML returns settings as YAML, also with the control characters that release 0.1.0 accepted.
func FormatYAML(settings *Config) ([]byte, error) {
	document, err := json.Marshal(settings)
	if err != nil {
		return nil, err
	}
	escaped := yamlEscapePattern.ReplaceAllStringFunc(string(document), func(match string) string {
		character, _ := utf8.DecodeRuneInString(match)
		return fmt.Sprintf(`\u%04x`, character)
	})
	return yaml.JSONToYAML([]byte(escaped))
}

// FormatDifference returns a unified diff of the YAML forms of two configurations, or "" if they are equal.
func FormatDifference(before, after *Config) (string, error) {
	beforeText, beforeErr := FormatYAML(before)
	afterText, afterErr := FormatYAML(after)
	if err := errors.Join(beforeErr, afterErr); err != nil {
		return "", err
	}
	return difflib.GetUnifiedDiffString(difflib.UnifiedDiff{
		A: slices.Collect(strings.Lines(string(beforeText))), B: slices.Collect(strings.Lines(string(afterText))),
		FromFile: "before", ToFile: "after", Context: 3,
	})
}
