package main

import (
	"errors"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// durationValue is a duration flag that also accepts the days, weeks and years of the configuration file.
type durationValue struct{ pflag.Value }

func (v durationValue) Set(text string) error {
	if duration, err := model.ParseDuration(text); err == nil {
		text = time.Duration(duration).String()
	}
	if v.Value.Set(text) != nil {
		return errors.New("expected a duration such as 500ms, 1h30m or 7d")
	}
	return nil
}

// extendDurationFlags makes a durationValue of every duration flag of command and its subcommands.
func extendDurationFlags(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() != "duration" {
			return
		}
		flag.Value = durationValue{flag.Value}
		if flag.DefValue == "0s" {
			flag.DefValue = "0" // The help omits only this form of a zero default.
		}
	})
	for _, subcommand := range command.Commands() {
		extendDurationFlags(subcommand)
	}
}
