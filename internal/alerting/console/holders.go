package console

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
	"github.com/to-harbor/plimsoll/internal/engine/ledger"
	"github.com/to-harbor/plimsoll/internal/engine/offline/intervals"
	"github.com/to-harbor/plimsoll/internal/engine/rules"
)

// HolderPageRadius is the time that a HolderPage shows on each side of its moment.
const HolderPageRadius = 2 * time.Minute

const (
	maxTimePlots = 12
	// sharedSeries has the use of a counter that no single holder has, which is the frozen charge of shared devices.
	sharedSeries = "(shared devices)"
)

// HolderPage shows the holders of View.Filter.Node, or else of Pool, around Time. Device selects one device of those.
type HolderPage struct {
	*View
	Pool, Device string
	Time         time.Time
	Timeline     intervals.Timeline
}

func formatHoldersLink(cluster, node, pool, device string, at time.Time) string {
	name, _ := action.SplitEpoch(cluster)
	parameters := url.Values{"cluster": {name}, "node": {node}, "pool": {pool}, "device": {device}, "at": {at.UTC().Format(time.RFC3339Nano)}}
	maps.DeleteFunc(parameters, func(_ string, values []string) bool { return values[0] == "" })
	return "#/holders?" + parameters.Encode()
}

// formatAlertHoldersLink returns "" unless evidence is about a node, a pool or a device.
func formatAlertHoldersLink(alert *api.Alert, evidence *api.Evidence) string {
	subject := &evidence.Subject
	if subject.Pool != "" {
		return formatHoldersLink(alert.Cluster, "", subject.Pool, subject.Device, alert.RaisedAt)
	}
	if node := cmp.Or(subject.GetNode(), evidence.Node); node != "" {
		return formatHoldersLink(alert.Cluster, node, "", "", alert.RaisedAt)
	}
	return ""
}

// FormatHoldersLink returns the link to the present holders of the filter's node.
func (o *Overview) FormatHoldersLink() string {
	return formatHoldersLink(o.Filter.Cluster, o.Filter.Node, "", "", o.Now.Truncate(time.Second))
}

// FormatEarlierLink returns the link to the same holders around the start of this page.
func (p *HolderPage) FormatEarlierLink() string {
	return formatHoldersLink(p.Filter.Cluster, p.Filter.Node, p.Pool, p.Device, p.GetSince())
}

// FormatLaterLink returns the link to the same holders around the end of this page.
func (p *HolderPage) FormatLaterLink() string {
	return formatHoldersLink(p.Filter.Cluster, p.Filter.Node, p.Pool, p.Device, p.Timeline.Until)
}

// GetSince returns the start of the plots.
func (p *HolderPage) GetSince() time.Time { return p.Timeline.States[0].Since }

// GetX returns the position of the time at in a plot.
func (p *HolderPage) GetX(at time.Time) float64 {
	share := float64(at.Sub(p.GetSince())) / float64(max(p.Timeline.Until.Sub(p.GetSince()), 1))
	return plotWidth * min(max(share, 0), 1)
}

// GapBar is the horizontal extent of a gap in a plot.
type GapBar struct{ X, Width float64 }

// ListGapBars returns the shading of the gaps.
func (p *HolderPage) ListGapBars() (bars []GapBar) {
	for _, gap := range p.Timeline.Gaps {
		bars = append(bars, GapBar{X: p.GetX(gap.Since), Width: p.GetX(cmp.Or(gap.Until, p.Timeline.Until)) - p.GetX(gap.Since)})
	}
	return bars
}

// TimePlot shows one counter over time. Paths are SVG path data.
type TimePlot struct {
	Title, Limit, Peak, LimitPath string
	LimitY, PeakY                 float64
	Series                        []timeSeries
	// fill is the highest share of its limit.
	fill float64
}

type timeSeries struct {
	Name, Path string
	Color      string
}

// counterSample is a counter in one state.
type counterSample struct {
	charges     map[string]float64
	used, limit float64
	unit        string
}

func formatSeriesName(holding *api.Holding) string { return cmp.Or(holding.Tenant, "(no tenant)") }

// sampleCounters returns the counters of state. A subject without a counter stands for the exclusive holds of its device.
func (p *HolderPage) sampleCounters(state *intervals.TimelineState) map[api.Subject]*counterSample {
	samples := map[api.Subject]*counterSample{}
	for _, counter := range state.Counters {
		if p.Device == "" || counter.Subject.Pool != "" && (counter.Subject.Device == "" || counter.Subject.Device == p.Device) {
			used, _ := counter.Counter.Used.Float64() // It is a decimal integer.
			samples[counter.Subject] = &counterSample{map[string]float64{}, used, float64(counter.Counter.Limit), counter.Counter.Unit}
		}
	}
	for _, holding := range state.Holders {
		addCharges := func(subject api.Subject, amounts map[string]int64) {
			for subject.Counter = range amounts {
				if sample := samples[subject]; sample != nil {
					sample.charges[formatSeriesName(holding)] += float64(amounts[subject.Counter])
				}
			}
		}
		addCharges(api.Subject{Node: holding.Node}, holding.Requests)
		for _, held := range holding.Devices {
			device := api.Subject{Pool: held.Pool, Device: held.Device}
			if addCharges(device, held.Amounts); held.Hold != api.HoldExclusive {
				continue
			}
			if addCharges(api.Subject{Pool: held.Pool}, held.Consumes); held.Device == p.Device {
				samples[device] = cmp.Or(samples[device], &counterSample{charges: map[string]float64{}, limit: 1})
				samples[device].charges[formatSeriesName(holding)]++
				samples[device].used++
			}
		}
	}
	for _, sample := range samples {
		remainder := sample.used
		for _, amount := range sample.charges {
			remainder -= amount
		}
		if remainder > sample.used*1e-9 {
			sample.charges[sharedSeries] = remainder
		}
	}
	return samples
}

// ListPlots returns those of the fullest counters. A tenant has the same color in all.
func (p *HolderPage) ListPlots() (plots []TimePlot) {
	states := p.Timeline.States
	samples, names := map[api.Subject][]*counterSample{}, map[string]bool{}
	for index := range states {
		for subject, sample := range p.sampleCounters(&states[index]) {
			if samples[subject] == nil {
				samples[subject] = make([]*counterSample, len(states))
			}
			samples[subject][index] = sample
			for name := range sample.charges {
				names[name] = true
			}
		}
	}
	seriesNames := slices.Sorted(maps.Keys(names))
	colors := assignColors(seriesNames)
	for _, subject := range slices.SortedFunc(maps.Keys(samples), func(a, b api.Subject) int { return rules.CompareSubjects(&a, &b) }) {
		if built := p.buildTimePlot(subject, samples[subject], seriesNames, colors); len(built.Series) > 0 {
			plots = append(plots, built)
		}
	}
	slices.SortStableFunc(plots, func(a, b TimePlot) int { return cmp.Compare(b.fill, a.fill) })
	return plots[:min(len(plots), maxTimePlots)]
}

// buildTimePlot takes one element of samples for each state, which is nil if that lacks the counter.
func (p *HolderPage) buildTimePlot(subject api.Subject, samples []*counterSample, seriesNames []string, colors map[string]string) TimePlot {
	plotted := TimePlot{Title: rules.FormatScope(subject) + " " + cmp.Or(subject.Counter, "exclusive holds")}
	var peak, last counterSample
	top := 1.0
	for _, sample := range samples {
		if sample != nil {
			if last, top, plotted.fill = *sample, max(top, sample.used, sample.limit), max(plotted.fill, sample.used/max(sample.limit, 0.5)); sample.used > peak.used {
				peak = *sample
			}
		}
	}
	getY := func(amount float64) float64 { return plotHeight * (1 - amount/top) }
	format := func(amount float64, unit string) string {
		whole, _ := big.NewFloat(amount).Int(nil)
		return action.FormatAmount(whole, unit)
	}
	plotted.Limit, plotted.LimitY, plotted.Peak, plotted.PeakY = format(last.limit, last.unit), getY(last.limit), format(peak.used, peak.unit), getY(peak.used)
	paths := make([]strings.Builder, len(seriesNames))
	var limitPath strings.Builder
	for index, sample := range samples {
		left, right := p.GetX(p.Timeline.States[index].Since), float64(plotWidth)
		if index+1 < len(samples) {
			right = p.GetX(p.Timeline.States[index+1].Since)
		}
		if sample == nil {
			continue
		}
		fmt.Fprintf(&limitPath, "M%.1f %.1fH%.1f", left, getY(sample.limit), right)
		// A breach of a few milliseconds stays visible.
		if sample.used > sample.limit {
			right = max(right, left+2)
		}
		var stacked float64
		for seriesIndex, name := range seriesNames {
			if amount := sample.charges[name]; amount > 0 {
				fmt.Fprintf(&paths[seriesIndex], "M%.1f %.1fH%.1fV%.1fH%.1fz", left, getY(stacked), right, getY(stacked+amount), left)
				stacked += amount
			}
		}
	}
	plotted.LimitPath = limitPath.String()
	for index, name := range seriesNames {
		if series := (timeSeries{name, paths[index].String(), colors[name]}); series.Path != "" {
			plotted.Series = append(plotted.Series, series)
		}
	}
	return plotted
}

// ListHolderRows returns the rows of display.ListHolderRows for every holder of the timeline, in the order of their starts.
// A holder whose charges change has further rows.
func (p *HolderPage) ListHolderRows() [][]string {
	var holders []api.Holding
	// open has the index in holders of each holder of the preceding state.
	var open map[ledger.HolderID]int
	for stateIndex, state := range p.Timeline.States {
		current := map[ledger.HolderID]int{}
		for _, stated := range state.Holders {
			holding, id := *stated, ledger.GetHolderID(stated)
			holding.Devices = slices.DeleteFunc(slices.Clone(holding.Devices), func(held api.HeldDevice) bool { return p.Device != "" && held.Device != p.Device })
			if p.Device != "" && len(holding.Devices) == 0 {
				continue
			}
			index, isOpen := open[id]
			if !isOpen || !haveSameCharges(&holders[index], &holding) {
				if index = len(holders); stateIndex > 0 {
					holding.StartTime = state.Since
				}
				holders = append(holders, holding)
			} else {
				delete(open, id)
			}
			current[id] = index
		}
		for _, index := range open {
			holders[index].EndTime = state.Since
		}
		open = current
	}
	for index := range holders {
		holding := &holders[index]
		holding.Uncertain = slices.ContainsFunc(p.Timeline.Gaps, func(gap api.HistoryGap) bool {
			return gap.Reason.AffectsHolders(holding.Claim != "") && (gap.Until.IsZero() || !holding.StartTime.After(gap.Until)) &&
				(holding.EndTime.IsZero() || !holding.EndTime.Before(gap.Since))
		})
	}
	rows := display.ListHolderRows(holders)
	// The timeline does not show whether a holder without an end still exists.
	for _, row := range rows[1:] {
		if suffix, isOpen := strings.CutPrefix(row[len(row)-1], "-"); isOpen {
			row[len(row)-1] = "after " + display.FormatTime(p.Timeline.Until) + suffix
		}
	}
	return rows
}

func haveSameCharges(a, b *api.Holding) bool {
	return a.Tenant == b.Tenant && maps.Equal(a.Requests, b.Requests) && slices.EqualFunc(a.Devices, b.Devices, func(a, b api.HeldDevice) bool {
		return a.Pool == b.Pool && a.Device == b.Device && a.Hold == b.Hold && maps.Equal(a.Consumes, b.Consumes) && maps.Equal(a.Amounts, b.Amounts)
	})
}
