package config_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	"sigs.k8s.io/yaml"

	"github.com/to-harbor/plimsoll/internal/config"
)

func TestStoredControlCharactersArePrintedAsEscapes(t *testing.T) {
	for _, text := range []string{`\u007f`, `\u0085`, `\u0092`, `\\\u009f`, `\ufffe`, `\uffff`} {
		var stored, printed config.Config
		require.NoError(t, json.Unmarshal([]byte(`{"exceptions":[{"rule":"foreign-claim","reason":"a`+text+`b"}]}`), &stored))
		difference, err := config.FormatDifference(&stored, &config.Config{})
		require.NoError(t, err, text)
		require.Contains(t, difference, `reason: "a\`)
		document, err := config.FormatYAML(&stored)
		require.NoError(t, err)
		require.NoError(t, yaml.Unmarshal(document, &printed))
		require.Equal(t, stored.Exceptions[0].Reason, printed.Exceptions[0].Reason)
	}
}
