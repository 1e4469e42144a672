package config_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/config"
)

func TestConsoleURLWithFragmentIsRefused(t *testing.T) {
	_, err := config.Read(strings.NewReader("console_url: https://host#/"))
	require.ErrorContains(t, err, "must have no fragment")
	_, err = config.Read(strings.NewReader("console_url: https://host/plimsoll/"))
	require.NoError(t, err)
}
