package main

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// The values of --output.
const (
	formatTable = "table"
	formatText  = "text"
	formatJSON  = "json"
)

// outputFlag is the pflag.Value of an --output flag that selects a format.
type outputFlag struct {
	format  string
	formats []string
}

// register adds the flag. The first of formats is the default.
func (f *outputFlag) register(command *cobra.Command, formats ...string) {
	f.format, f.formats = formats[0], formats
	command.Flags().VarP(f, "output", "o", "output format: "+strings.Join(formats, ", "))
	cobra.CheckErr(command.RegisterFlagCompletionFunc("output", cobra.FixedCompletions(formats, cobra.ShellCompDirectiveNoFileComp)))
}

func (f *outputFlag) Set(format string) error {
	if !slices.Contains(f.formats, format) {
		return fmt.Errorf("expected one of %s", strings.Join(f.formats, ", "))
	}
	f.format = format
	return nil
}

func (f *outputFlag) String() string { return f.format }
func (f *outputFlag) Type() string   { return "format" }

func writeJSONLines[T any](output io.Writer, documents []T) error {
	encoder := json.NewEncoder(output)
	for index := range documents {
		if err := encoder.Encode(&documents[index]); err != nil {
			return err
		}
	}
	return nil
}
