package action

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
	"unsafe"
)

// Normalize puts the action in canonical form, or returns an error that names the invalid field.
// It does not write to an action that is canonical already.
func (a *Action) Normalize() error { return a.normalize("") }

// normalize is Normalize, given a cluster that is known to be valid.
func (a *Action) normalize(validCluster string) error {
	if err := normalizeMessage(actionSchema, unsafe.Pointer(a)); err != nil {
		return err
	}
	if a.Cluster != validCluster {
		if err := ValidateCluster(a.Cluster); err != nil {
			return wrapField("cluster", err)
		}
	}
	switch {
	case a.Body == nil:
		return errNoBody
	case a.IsHeartbeat() && a.Version >= 0:
		if a.PrevVersion != 0 {
			a.PrevVersion = 0
		}
	case a.Version < 1:
		return wrapField("version", fmt.Errorf("%d is below 1", a.Version))
	case a.PrevVersion < 0:
		return wrapField("prev_version", fmt.Errorf("%d is negative", a.PrevVersion))
	case a.PrevVersion >= a.Version:
		return wrapField("prev_version", fmt.Errorf("%d is not less than version %d", a.PrevVersion, a.Version))
	}
	if pool, isPool := a.Body.(*PutPool); isPool && pool.Continued {
		return wrapField("put_pool", errNothingToContinue)
	}
	return NormalizeBody(a.Body)
}

// NormalizeBody is Action.Normalize for one body.
func NormalizeBody(body Body) error {
	if err := normalizeMessage(inspectBody(body)); err != nil {
		return wrapField(body.Kind().String(), err)
	}
	return nil
}

func normalizeMessage(s *schema, message unsafe.Pointer) error {
	for index := range s.fields {
		var err error
		f := &s.fields[index]
		if value := f.getAddress(message); f.valueType == typeString {
			if text := *(*string)(value); !isASCIIName(text) {
				err = checkString(text, f.flags)
			}
		} else if f.isList() && countItems(value) > 0 {
			err = normalizeList(f, value)
		}
		if err != nil {
			return wrapField(f.name, err)
		}
	}
	if s.check != nil {
		return s.check(message)
	}
	return nil
}

func normalizeList(f *field, list unsafe.Pointer) error {
	switch f.valueType {
	case typeAmounts:
		if areAmountsCanonical(*(*[]Amount)(list)) {
			return nil
		}
		return normalizeMap(*(*[]Amount)(list), func(a Amount) string { return a.Name }, checkAmount)
	case typeLabels:
		return normalizeMap(*(*[]Label)(list), func(l Label) string { return l.Key }, func(l Label) error { return checkLabelValue(l.Value, f.flags) })
	default:
		for index := range countItems(list) {
			if err := normalizeItem(f, f.locateItem(list, index)); err != nil {
				return wrapIndex(index, err)
			}
		}
		return nil
	}
}

func normalizeItem(f *field, item unsafe.Pointer) error {
	switch f.valueType {
	case typeStrings:
		return checkString(*(*string)(item), f.flags)
	case typeBodies:
		return normalizeNestedBody(*(*Body)(item), f.items.container)
	default:
		return normalizeMessage(f.items, item)
	}
}

func normalizeNestedBody(body Body, container containers) error {
	if body == nil {
		return errNoBody
	}
	if err := body.Kind().checkContainer(container); err != nil {
		return err
	}
	return NormalizeBody(body)
}

// areAmountsCanonical is a fast test that misses only amounts with a name that is not ASCII.
func areAmountsCanonical(amounts []Amount) bool {
	for index, amount := range amounts {
		if !isASCIIName(amount.Name) || amount.Value < 0 || index > 0 && amounts[index-1].Name >= amount.Name {
			return false
		}
	}
	return true
}

// isASCIIName is a fast test for the usual valid string. Its last word overlaps the others, so that it needs no loop
// over the remaining bytes.
func isASCIIName(text string) bool {
	data, order := unsafe.Slice(unsafe.StringData(text), len(text)), binary.LittleEndian
	var union uint64
	switch length := len(data); {
	case length == 0 || length > MaxNameBytes:
		return false
	case length < 4:
		union = uint64(data[0] | data[length/2] | data[length-1])
	case length < 8:
		union = uint64(order.Uint32(data) | order.Uint32(data[length-4:]))
	default:
		for union = order.Uint64(data[length-8 : length : length]); len(data) > 8; data = data[8:] {
			union |= order.Uint64(data)
		}
	}
	return union&(utf8.RuneSelf*eachByte) == 0
}

func normalizeMap[T any](items []T, getKey func(T) string, checkValue func(T) error) error {
	if len(items) > 1 {
		slices.SortFunc(items, func(a, b T) int { return strings.Compare(getKey(a), getKey(b)) })
	}
	previousKey := ""
	for _, item := range items {
		key := getKey(item)
		if err := checkString(key, required); err != nil {
			return wrapKey(key, fmt.Errorf("the name %w", err))
		}
		if key == previousKey {
			return fmt.Errorf("%s is listed twice", quoteInput(key))
		}
		if err := checkValue(item); err != nil {
			return wrapKey(key, err)
		}
		previousKey = key
	}
	return nil
}

func checkString(value string, flags fieldFlags) error {
	switch {
	case isASCIIName(value):
		return nil
	case value == "" && flags&required != 0:
		return errMissing
	case len(value) > MaxNameBytes:
		return fmt.Errorf("has %d bytes, more than the limit of %d", len(value), MaxNameBytes)
	case !utf8.ValidString(value):
		return errors.New("is not valid UTF-8")
	}
	return nil
}

func checkAmount(amount Amount) error {
	if amount.Value < 0 {
		return fmt.Errorf("%d is negative", amount.Value)
	}
	return nil
}

func checkLabelValue(value string, flags fieldFlags) error {
	if flags&unitMap != 0 && value != UnitBytes && value != UnitMilli && value != UnitCount && value != UnitMilliBytes && value != UnitMicro {
		return fmt.Errorf("unknown unit %s: expected bytes, milli, count, millibytes or micro", quoteInput(value))
	}
	return checkString(value, optional)
}
