package settings

import (
	"math"
	"reflect"

	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/quantity"
	"github.com/to-harbor/plimsoll/internal/config"
	"github.com/to-harbor/plimsoll/internal/engine/ledger/uint128"
)

// ratioDenominator makes an oversubscription ratio with up to nine decimals an exact fraction.
const ratioDenominator = 1e9

// Limits turns a published limit into the one in force. Its cost grows with the configuration, so counters cache the
// result.
type Limits struct {
	// oversubscription is indexed by resource.
	oversubscription map[string][]config.Oversubscription
	exactPins        map[counterName]resource.Quantity
	globPins         []config.PinnedLimit
}

// counterName identifies a node, pool or device counter.
type counterName struct{ node, pool, device, counter string }

func newLimits(clusterName string, evaluation *config.Evaluation) Limits {
	l := Limits{oversubscription: map[string][]config.Oversubscription{}, exactPins: map[counterName]resource.Quantity{}}
	for _, item := range evaluation.Oversubscription {
		if config.MatchGlob(item.Cluster, clusterName) {
			l.oversubscription[item.Resource] = append(l.oversubscription[item.Resource], item)
		}
	}
	for _, pin := range evaluation.PinnedLimits {
		name := counterName{pin.Node, pin.Pool, pin.Device, pin.Counter}
		lowest, found := l.exactPins[name]
		switch {
		case !config.MatchGlob(pin.Cluster, clusterName):
		case config.IsGlob(pin.Node + pin.Pool + pin.Device + pin.Counter):
			l.globPins = append(l.globPins, pin)
		case !found || pin.Limit.Cmp(lowest) < 0:
			l.exactPins[name] = pin.Limit
		}
	}
	return l
}

// HasSameLimits reports whether l and other are certain to give every counter the same limit.
func (l *Limits) HasSameLimits(other *Limits) bool { return reflect.DeepEqual(l, other) }

// IsOversubscribed reports whether Oversubscribe can change the limit of a resource.
func (l *Limits) IsOversubscribed(resourceName string) bool {
	return len(l.oversubscription[resourceName]) > 0
}

// Oversubscribe returns the limit of a resource on a node with labels and capacity.
func (l *Limits) Oversubscribe(resourceName string, labels action.Labels, capacity int64) uint128.Value {
	items := l.oversubscription[resourceName]
	for index := range items {
		if items[index].NodeSelector.Matches(labels) {
			return uint128.Scale(capacity, uint64(math.Round(items[index].Ratio*ratioDenominator)), ratioDenominator)
		}
	}
	return uint128.New(capacity)
}

// HasPins reports whether ApplyPins can change a limit.
func (l *Limits) HasPins() bool { return len(l.exactPins) > 0 || len(l.globPins) > 0 }

// ApplyPins returns the lowest of limit and the pinned limits of a counter, whose amounts are in unit.
func (l *Limits) ApplyPins(counter api.Subject, unit string, limit uint128.Value) uint128.Value {
	applyPin := func(pin resource.Quantity) {
		if pinned := uint128.New(quantity.ConvertToUnit(pin, unit)); limit.Exceeds(pinned) {
			limit = pinned
		}
	}
	if pin, found := l.exactPins[counterName{counter.Node, counter.Pool, counter.Device, counter.Counter}]; found {
		applyPin(pin)
	}
	for index := range l.globPins {
		pin := &l.globPins[index]
		if matchesPinField(pin.Node, counter.Node) && matchesPinField(pin.Pool, counter.Pool) &&
			matchesPinField(pin.Device, counter.Device) && matchesPinField(pin.Counter, counter.Counter) {
			applyPin(pin.Limit)
		}
	}
	return limit
}

// matchesPinField requires that a pin and a counter have the same fields, which makes them the same kind of counter.
func matchesPinField(pattern, name string) bool {
	return (pattern == "") == (name == "") && config.MatchGlob(pattern, name)
}
