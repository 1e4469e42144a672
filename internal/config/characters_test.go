package config_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/config"
)

func TestCharactersThatYAMLCannotReadFromJSONAreRefused(t *testing.T) {
	read := func(text string) error {
		_, err := config.Read(strings.NewReader(`exceptions: [{rule: foreign-claim, expires: 2200-01-01T00:00:00Z, reason: "a` + text + `b"}]`))
		return err
	}
	for _, text := range []string{`\x7f`, `\u0080`, `\N`, "\u0085", `\u009f`, `\ufffe`, `\uffff`} {
		require.ErrorContains(t, read(text), "has the character U+", "%+q", text)
	}
	for _, text := range []string{`\n`, `\t`, `\u00a0`, "é"} {
		require.NoError(t, read(text), "%+q", text)
	}
}

func TestKeyThatWouldBePrintedAsAMergeIsRefused(t *testing.T) {
	_, err := config.Read(strings.NewReader(`oversubscription: [{resource: cpu, ratio: 2, node_selector: {match_labels: {"<<": v}}}]`))
	require.ErrorContains(t, err, "merge key")
}
