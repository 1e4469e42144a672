package main

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is set by the linker in a release archive. Other builds use the module version.
var releaseVersion string

func init() {
	build, _ := debug.ReadBuildInfo()
	rootCommand.Version = fmt.Sprintf("%s %s %s/%s", cmp.Or(releaseVersion, build.Main.Version), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	rootCommand.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintln(command.OutOrStdout(), "plimsoll version", rootCommand.Version)
		},
	})
}
