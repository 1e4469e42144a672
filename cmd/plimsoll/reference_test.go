package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/to-harbor/plimsoll/test/reference"
)

// listCommands returns the commands below parent, each before its subcommands.
func listCommands(parent *cobra.Command) (commands []*cobra.Command) {
	for _, command := range parent.Commands() {
		if command.IsAvailableCommand() {
			commands = append(append(commands, command), listCommands(command)...)
		}
	}
	return commands
}

// getConnectionFlags returns the flags that every client of a cell has, which the page describes once.
func getConnectionFlags() *pflag.FlagSet {
	command := &cobra.Command{}
	new(clientFlags).register(command)
	return command.PersistentFlags()
}

func formatFlag(flag *pflag.Flag) string {
	valueName, usage := pflag.UnquoteUsage(flag)
	name := "`" + strings.TrimSpace("--"+flag.Name+" "+valueName) + "`"
	if flag.Shorthand != "" {
		name += ", `-" + flag.Shorthand + "`"
	}
	defaultValue := ""
	// The default of a flag that names an environment variable depends on the environment of this test.
	if !slices.Contains([]string{"", "0", "0s", "false", "[]"}, flag.DefValue) && !strings.Contains(usage, "$PLIMSOLL_") {
		defaultValue = "`" + flag.DefValue + "`"
	}
	return reference.FormatRow(name, defaultValue, reference.EscapeText(usage))
}

func formatCommand(command *cobra.Command) string {
	section := fmt.Sprintf("\n### %s\n\n%s.\n", command.CommandPath(), reference.EscapeText(command.Short))
	if command.Long != "" {
		section = fmt.Sprintf("\n### %s\n", command.CommandPath())
		for paragraph := range strings.SplitSeq(command.Long, "\n\n") {
			section += "\n" + reference.EscapeText(paragraph) + "\n"
		}
	}
	if !command.Runnable() {
		return section
	}

	var rows string
	var connectionNames []string
	connectionFlags := getConnectionFlags()
	addFlag := func(flag *pflag.Flag) {
		if shared := connectionFlags.Lookup(flag.Name); shared != nil && shared.Usage == flag.Usage {
			connectionNames = append(connectionNames, "`--"+flag.Name+"`")
		} else if !flag.Hidden {
			rows += formatFlag(flag)
		}
	}
	command.LocalFlags().VisitAll(addFlag)
	command.InheritedFlags().VisitAll(addFlag)
	if connectionNames != nil {
		rows += reference.FormatRow(strings.Join(connectionNames, ", "), "", "See [connecting to a cell](#connecting-to-a-cell).")
	}

	section += "\n```text\n" + command.UseLine() + "\n"
	if command.Example != "" {
		section += "\nExamples:\n" + command.Example + "\n"
	}
	section += "```\n"
	if rows != "" {
		section += reference.FormatHeader("Flag", "Default", "Meaning") + rows
	}
	return section
}

func TestCommandReferenceIsCurrent(t *testing.T) {
	index, sections := "\n## All commands\n"+reference.FormatHeader("Command", "What it does"), ""
	for _, command := range listCommands(rootCommand) {
		path := command.CommandPath()
		link := fmt.Sprintf("[`%s`](#%s)", strings.TrimPrefix(path, "plimsoll "), strings.ReplaceAll(path, " ", "-"))
		index += reference.FormatRow(link, reference.EscapeText(command.Short))
		sections += formatCommand(command)
	}
	reference.RequireCurrent(t, "../../docs/reference/commands.md", index+sections)
}
