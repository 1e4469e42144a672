package pipeline

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/control"
	"github.com/to-harbor/plimsoll/internal/evaluator"
	"github.com/to-harbor/plimsoll/internal/verdict"
)

// Extension is replicated state that another package keeps on top of the control log. Its methods are called
// serially, in control log order, and must be deterministic.
type Extension interface {
	// ApplyAlerts takes newly committed alerts, and the configuration at that point of the log.
	ApplyAlerts([]api.Alert, *config.Config)
	// ApplyCommand takes a proposed payload. It can get the same one more than once.
	ApplyCommand(payload []byte, at time.Time)
	// ApplyConfig takes a newly committed configuration.
	ApplyConfig(*config.Config)
	// Freeze quickly captures the whole state. encode may run concurrently with later calls of the other methods.
	Freeze() (encode func() []byte)
	// Restore replaces the whole state with a result of encode, which can be older than the current state.
	Restore([]byte) error
}

// Publication is what one run of control entries made visible.
type Publication struct {
	Results []*evaluator.Result
	Alerts  []api.Alert
	Config  *config.Config
	// CutNumber is the last published cut. Indexes holds the index of each group up to which everything is published.
	CutNumber uint64
	Indexes   []uint64
}

// publishStep is what the control log accepted of one entry.
type publishStep struct {
	control.Effects
	config *config.Config
}

// publisher applies committed results and commands. It is used on Workers.Publish only.
type publisher struct {
	store          *verdict.Store
	extensions     map[string]Extension
	extensionNames []string
	config         *config.Config
}

func newPublisher(store *verdict.Store, extensions map[string]Extension) *publisher {
	return &publisher{store: store, extensions: extensions, extensionNames: slices.Sorted(maps.Keys(extensions))}
}

func (p *publisher) applyStep(step publishStep, publication *Publication) error {
	if step.config != p.config {
		p.config = step.config
		p.store.SetRetention(step.config.Retention)
	}
	for _, committed := range step.Results {
		if err := p.applyResult(committed.Data, step.Time, publication); err != nil {
			return fmt.Errorf("publish the result of cut %d: %w", committed.CutNumber, err)
		}
	}
	if step.Command != nil {
		p.applyCommand(step.Command, step.Time)
	}
	return nil
}

func (p *publisher) applyCommand(command *control.Command, committedAt time.Time) {
	for _, name := range p.extensionNames {
		switch {
		case command.Kind == control.CommandConfigure:
			p.extensions[name].ApplyConfig(p.config)
		case command.Kind == control.CommandExtension && command.Name == name:
			p.extensions[name].ApplyCommand(command.Payload, committedAt)
		}
	}
}

func (p *publisher) applyResult(data []byte, committedAt time.Time, publication *Publication) error {
	result, err := evaluator.DecodeResult(data)
	if err != nil {
		return err
	}
	alerts, err := p.store.Apply(result, committedAt)
	if err != nil {
		return err
	}
	if len(alerts) > 0 {
		for _, name := range p.extensionNames {
			p.extensions[name].ApplyAlerts(alerts, p.config)
		}
	}
	publication.Results, publication.Alerts = append(publication.Results, result), append(publication.Alerts, alerts...)
	return nil
}

// FreezeExtensions returns a function that encodes the current state of each extension.
func FreezeExtensions(extensions map[string]Extension) (encode func() map[string][]byte) {
	encoders := map[string]func() []byte{}
	for name, extension := range extensions {
		encoders[name] = extension.Freeze()
	}
	return func() map[string][]byte {
		snapshots := map[string][]byte{}
		for name, encodeState := range encoders {
			snapshots[name] = encodeState()
		}
		return snapshots
	}
}
