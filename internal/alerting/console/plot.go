package console

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alerting/display"
)

const (
	// The plot area, in the units of the SVG in alert.html.
	plotWidth, plotHeight = 800, 240
	// unlistedSeries has the holders that the evidence does not list.
	unlistedSeries = "(other holders of any tenant)"
)

// plot shows how the charges that a counter had at an alert accumulated, with one column for each version.
type plot struct {
	Columns     []plotColumn
	Series      []plotSeries
	LimitY      float64
	UsedY       float64
	BaselineY   float64
	Limit, Used string
	// Baseline is empty unless the baseline is below the limit.
	Baseline string
}

type plotColumn struct {
	X, Width    float64
	Version     int64
	IsRepublish bool
}

// plotSeries is the charges of one tenant, with one bar for each column.
type plotSeries struct {
	Name, Total string
	Color       string
	Bars        []plotBar
}

type plotBar struct{ X, Width, Y, Height float64 }

// charge is an amount that a series has had since a version.
type charge struct {
	series  string
	version int64
	amount  *big.Int
}

// parseUsed returns false if counter is nil, or its usage is not an integer.
func parseUsed(counter *api.CounterUsage) (*big.Int, bool) {
	if counter == nil {
		return nil, false
	}
	return new(big.Int).SetString(counter.Used.String(), 10)
}

// buildPlot returns nil if the evidence is not about a counter.
func buildPlot(alert *api.Alert, evidence *api.Evidence) *plot {
	counter := evidence.Counter
	used, found := parseUsed(counter)
	if !found {
		return nil
	}
	usedAmount, _ := used.Float64()
	scale := plotHeight / max(usedAmount, float64(counter.Limit), 1)
	p := &plot{
		Columns: listColumns(alert, evidence),
		LimitY:  plotHeight - float64(counter.Limit)*scale, Limit: action.FormatAmount(big.NewInt(counter.Limit), counter.Unit),
		UsedY: plotHeight - usedAmount*scale, Used: action.FormatAmount(used, counter.Unit),
	}
	if 0 < counter.Baseline && counter.Baseline < counter.Limit {
		p.BaselineY, p.Baseline = plotHeight-float64(counter.Baseline)*scale, action.FormatAmount(big.NewInt(counter.Baseline), counter.Unit)
	}
	p.stackCharges(listCharges(evidence, used, alert.Version), scale, counter.Unit)
	return p
}

func listColumns(alert *api.Alert, evidence *api.Evidence) []plotColumn {
	var columns []plotColumn
	for _, step := range display.ListSteps(alert, evidence) {
		if len(columns) == 0 || columns[len(columns)-1].Version != step.Version {
			columns = append(columns, plotColumn{Version: step.Version})
		}
		if step.IsCause {
			columns[len(columns)-1].IsRepublish = true
		}
	}
	for index := range columns {
		columns[index].Width = plotWidth / float64(len(columns))
		columns[index].X = float64(index) * columns[index].Width
	}
	return columns
}

// listCharges ends with the remainder of used that no listed holder accounts for. It has alertVersion, the only
// version at which it is known to be live, because it can include the violating charge.
func listCharges(evidence *api.Evidence, used *big.Int, alertVersion int64) []charge {
	var charges []charge
	remainder := new(big.Int).Set(used)
	for _, holder := range evidence.Holders {
		charges = append(charges, charge{cmp.Or(holder.Tenant, "(no tenant)"), holder.Version, big.NewInt(holder.Charge)})
		remainder.Sub(remainder, big.NewInt(holder.Charge))
	}
	if remainder.Sign() > 0 {
		charges = append(charges, charge{unlistedSeries, alertVersion, remainder})
	}
	slices.SortStableFunc(charges, func(a, b charge) int { return cmp.Compare(a.version, b.version) })
	return charges
}

func (p *plot) stackCharges(charges []charge, scale float64, unit string) {
	stackedHeights := make([]float64, len(p.Columns))
	var names []string
	for _, listed := range charges {
		names = append(names, listed.series)
	}
	colors := assignColors(names)
	for _, first := range charges {
		if slices.ContainsFunc(p.Series, func(series plotSeries) bool { return series.Name == first.series }) {
			continue
		}
		series := plotSeries{Name: first.series, Color: colors[first.series]}
		for index, column := range p.Columns {
			total := sumCharges(charges, first.series, column.Version)
			amount, _ := total.Float64()
			stackedHeights[index] += amount * scale
			series.Bars = append(series.Bars, plotBar{column.X, column.Width, plotHeight - stackedHeights[index], amount * scale})
			series.Total = action.FormatAmount(total, unit)
		}
		p.Series = append(p.Series, series)
	}
}

func sumCharges(charges []charge, series string, throughVersion int64) *big.Int {
	total := new(big.Int)
	for _, added := range charges {
		if added.series == series && added.version <= throughVersion {
			total.Add(total, added.amount)
		}
	}
	return total
}

// gauge shows how full a counter is.
type gauge struct {
	Used, Limit string
	// LimitX is where the limit lies on a bar from 0 to 100, and UsedX where the usage ends.
	LimitX, UsedX float64
}

// buildGauge returns nil if there is no counter.
func buildGauge(counter *api.CounterUsage) *gauge {
	used, found := parseUsed(counter)
	if !found {
		return nil
	}
	usedAmount, _ := used.Float64()
	scale := barWidth / max(usedAmount, float64(counter.Limit), 1)
	return &gauge{
		Used: action.FormatAmount(used, counter.Unit), Limit: action.FormatAmount(big.NewInt(counter.Limit), counter.Unit),
		LimitX: float64(counter.Limit) * scale, UsedX: usedAmount * scale,
	}
}
