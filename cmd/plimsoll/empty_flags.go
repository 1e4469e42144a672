package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// emptiableFlags lists the flags whose empty value removes no restriction.
var emptiableFlags = []string{"comment", "platform-group"}

// checkEmptyFlags refuses a flag in arguments whose value is blank, or is a list with a blank element. An unset shell
// variable causes that, and the command would take the flag as absent, which often selects everything.
func checkEmptyFlags(command *cobra.Command, arguments []string) error {
	if command.DisableFlagParsing {
		return nil
	}
	// A flag's value keeps no record of its text, so this parses the arguments again without setting anything.
	flags := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError)
	flags.AddFlagSet(command.Flags())
	return flags.ParseAll(arguments, func(flag *pflag.Flag, value string) error {
		elements := []string{value}
		if flag.Value.Type() == "stringSlice" {
			elements = strings.Split(value, ",")
		}
		isBlank := func(element string) bool { return strings.TrimSpace(element) == "" }
		switch {
		case slices.Contains(emptiableFlags, flag.Name) || !slices.ContainsFunc(elements, isBlank):
			return nil
		case len(elements) > 1:
			return fmt.Errorf("--%s has an empty element in %.200q", flag.Name, value)
		default:
			return fmt.Errorf("--%s is empty: give it a value, or omit it", flag.Name)
		}
	})
}
