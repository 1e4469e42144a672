package main

import (
	"slices"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestEveryFlagRefusesAnEmptyValue(t *testing.T) {
	var checkCommand func(command *cobra.Command)
	checkCommand = func(command *cobra.Command) {
		command.InheritedFlags() // It adds them to Flags, as an execution does.
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			err := checkEmptyFlags(command, []string{"--" + flag.Name + "="})
			if slices.Contains(emptiableFlags, flag.Name) {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "--"+flag.Name+" is empty", command.CommandPath())
			}
		})
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(rootCommand)

	command, _, err := rootCommand.Find([]string{"remediate"})
	require.NoError(t, err)
	require.ErrorContains(t, checkEmptyFlags(command, []string{"remediate", "id", "--apply", "--plan", " "}), "--plan is empty")
	require.ErrorContains(t, checkEmptyFlags(command, []string{"--server", "a,,b"}), "--server has an empty element")
	require.NoError(t, checkEmptyFlags(command, []string{"remediate", "id", "--apply", "--plan", "a", "--", "--plan="}))
	require.False(t, command.Flags().Changed("plan"))
}

func TestSystemNamespaceFlagAddsToTheDefaults(t *testing.T) {
	for value, expected := range map[string][]string{
		"monitoring": {"monitoring", "kube-system", "kube-public", "kube-node-lease"},
		// A complete list keeps its order, and so the fingerprint of the mapping.
		"kube-public,a,kube-system,kube-node-lease": {"kube-public", "a", "kube-system", "kube-node-lease"},
	} {
		var flags kubernetesFlags
		command := &cobra.Command{}
		flags.register(command)
		require.NoError(t, command.ParseFlags([]string{"--system-namespace", value}))
		options, err := flags.buildMappingOptions()
		require.NoError(t, err)
		require.Equal(t, expected, options.SystemNamespaces)
	}
}
