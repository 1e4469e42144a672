// Command verifycell checks a running cell against the promises of docs/concepts/guarantees.md, while faults are injected
// from outside. `record` loads an empty cell and saves the history; `check` evaluates a saved history.
package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "verifycell", Short: "Check a running cell against its promises", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(newRecordCommand(), newCheckCommand())
	if err := root.Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "verifycell:", err)
		os.Exit(1)
	}
}
