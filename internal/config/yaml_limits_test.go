package config

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDocumentThatIsCostlyToDecodeIsRefused(t *testing.T) {
	var distinctKeys strings.Builder
	for index := range 5000 {
		fmt.Fprintf(&distinctKeys, "key%d: 1\n", index)
	}
	for expectedError, document := range map[string]string{
		`line 2: mapping key "pool" already defined at line 1`:          strings.Repeat("pool: a\n", 50),
		"line 4097: a mapping has more than the limit of 4096 keys":     distinctKeys.String(),
		"line 1: aliases expand the document beyond the limit of 4 MiB": "retired_clusters: [&a " + strings.Repeat("a", 100_000) + strings.Repeat(", *a", 50) + "]",
		`line 1: anchor "a" contains itself`:                            "retired_clusters: &a [*a]",
	} {
		t.Run(expectedError, func(t *testing.T) {
			_, err := Read(strings.NewReader(document))
			require.EqualError(t, err, expectedError)
		})
	}
}
