package settings

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"strings"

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
// result. It refers to the configuration, which all clusters share, and copies nothing of it.
type Limits struct {
	// oversubscription is indexed by resource.
	oversubscription map[string][]*config.Oversubscription
	// exactPins is sorted by comparePin.
	exactPins, globPins []*config.PinnedLimit
}

// counterName identifies a node, pool or device counter.
type counterName struct{ node, pool, device, counter string }

func getPinName(pin *config.PinnedLimit) counterName {
	return counterName{pin.Node, pin.Pool, pin.Device, pin.Counter}
}

func comparePin(pin *config.PinnedLimit, name counterName) int {
	return cmp.Or(strings.Compare(pin.Node, name.node), strings.Compare(pin.Pool, name.pool),
		strings.Compare(pin.Device, name.device), strings.Compare(pin.Counter, name.counter))
}

func newLimits(clusterName string, evaluation *config.Evaluation) Limits {
	l := Limits{oversubscription: map[string][]*config.Oversubscription{}}
	for index := range evaluation.Oversubscription {
		if item := &evaluation.Oversubscription[index]; config.MatchGlob(item.Cluster, clusterName) {
			l.oversubscription[item.Resource] = append(l.oversubscription[item.Resource], item)
		}
	}
	for index := range evaluation.PinnedLimits {
		switch pin := &evaluation.PinnedLimits[index]; {
		case !config.MatchGlob(pin.Cluster, clusterName):
		case config.IsGlob(pin.Node + pin.Pool + pin.Device + pin.Counter):
			l.globPins = append(l.globPins, pin)
		default:
			l.exactPins = append(l.exactPins, pin)
		}
	}
	slices.SortFunc(l.exactPins, func(a, b *config.PinnedLimit) int { return comparePin(a, getPinName(b)) })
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
	name := counterName{counter.Node, counter.Pool, counter.Device, counter.Counter}
	for index, _ := slices.BinarySearchFunc(l.exactPins, name, comparePin); index < len(l.exactPins) && comparePin(l.exactPins[index], name) == 0; index++ {
		applyPin(l.exactPins[index].Limit)
	}
	for _, pin := range l.globPins {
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
