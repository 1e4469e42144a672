package action

import (
	"cmp"
	"slices"
)

// Amount is a named quantity from 0 to 2^63-1.
type Amount struct {
	Name  string
	Value int64
}

// Amounts is a list of quantities, sorted by name.
type Amounts []Amount

// NewAmounts converts values to canonical form.
func NewAmounts(values map[string]int64) Amounts {
	var amounts Amounts
	for name, value := range values {
		amounts = append(amounts, Amount{name, value})
	}
	slices.SortFunc(amounts, compareAmounts)
	return amounts
}

// Get returns the value of name and whether it is listed.
func (a Amounts) Get(name string) (int64, bool) {
	index, found := slices.BinarySearchFunc(a, Amount{Name: name}, compareAmounts)
	if !found {
		return 0, false
	}
	return a[index].Value, true
}

func compareAmounts(a, b Amount) int { return cmp.Compare(a.Name, b.Name) }

// Label is a key with a value, which may be empty.
type Label struct{ Key, Value string }

// Labels is a list of labels, sorted by key.
type Labels []Label

// NewLabels converts values to canonical form.
func NewLabels(values map[string]string) Labels {
	var labels Labels
	for key, value := range values {
		labels = append(labels, Label{key, value})
	}
	slices.SortFunc(labels, compareLabels)
	return labels
}

// Get returns the value of key and whether it is listed.
func (l Labels) Get(key string) (string, bool) {
	index, found := slices.BinarySearchFunc(l, Label{Key: key}, compareLabels)
	if !found {
		return "", false
	}
	return l[index].Value, true
}

func compareLabels(a, b Label) int { return cmp.Compare(a.Key, b.Key) }

// Units maps a resource or counter name to its unit. Amounts are shown in it, and pinned limits are converted to it.
type Units = Labels

// Display units of an amount.
const (
	UnitBytes      = "bytes"      // 85899345920 reads "80Gi"
	UnitMilli      = "milli"      // 500 reads "500m"
	UnitCount      = "count"      // the default
	UnitMilliBytes = "millibytes" // 1073741824000 reads "1Gi"
	UnitMicro      = "micro"      // 250000 reads "250m"
)
