package action

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
)

// Normalize puts the action in canonical form, or returns an error that names the invalid field.
// It does not write to an action that is canonical already.
func (a *Action) Normalize() error {
	if err := normalizeMessage(actionSchema, a); err != nil {
		return err
	}
	if err := ValidateCluster(a.Cluster); err != nil {
		return wrapField("cluster", err)
	}
	switch {
	case a.Body == nil:
		return errNoBody
	case a.IsHeartbeat() && a.Version >= 0:
		if a.PrevVersion != 0 {
			a.PrevVersion = 0
		}
		return nil
	case a.Version < 1:
		return wrapField("version", fmt.Errorf("%d is below 1", a.Version))
	case a.PrevVersion < 0:
		return wrapField("prev_version", fmt.Errorf("%d is negative", a.PrevVersion))
	case a.PrevVersion >= a.Version:
		return wrapField("prev_version", fmt.Errorf("%d is not less than version %d", a.PrevVersion, a.Version))
	}
	return normalizeBody(a.Body)
}

func normalizeBody(body Body) error {
	if err := normalizeMessage(bodySchemas[body.Kind()], body); err != nil {
		return wrapField(body.Kind().String(), err)
	}
	return nil
}

func normalizeMessage(fields schema, message any) error {
	for index := range fields {
		f := &fields[index]
		if err := normalizeField(f.locate(message), f.flags); err != nil {
			return wrapField(f.name, err)
		}
	}
	switch message := message.(type) {
	case *PutPool:
		return checkDeviceNames(message.Devices)
	case *Expression:
		return checkOperator(message.Operator)
	case *Snapshot:
		return normalizeParts(message)
	}
	return nil
}

func normalizeField(pointer any, flags fieldFlags) error {
	switch value := pointer.(type) {
	case *string:
		return checkString(*value, flags)
	case *[]string:
		return checkEach(*value, func(item *string) error { return checkString(*item, flags) })
	case *Amounts:
		return normalizeMap(*value, func(a Amount) string { return a.Name }, checkAmount)
	case *Labels:
		return normalizeMap(*value, func(l Label) string { return l.Key }, func(l Label) error { return checkLabelValue(l.Value, flags) })
	case *[]Body:
		return checkEach(*value, normalizeObject)
	case *versionField, *prevVersionField, *timeField, *int, *bool:
		return nil
	}
	index := 0
	for fields, message := range iterateMessages(pointer) {
		if err := normalizeMessage(fields, message); err != nil {
			return wrapIndex(index, err)
		}
		index++
	}
	return nil
}

func checkEach[T any](items []T, check func(*T) error) error {
	for index := range items {
		if err := check(&items[index]); err != nil {
			return wrapIndex(index, err)
		}
	}
	return nil
}

func normalizeObject(object *Body) error {
	if *object == nil {
		return errNoBody
	}
	if err := (*object).Kind().checkObject(); err != nil {
		return err
	}
	return normalizeBody(*object)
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
	if flags&unitMap != 0 && value != UnitBytes && value != UnitMilli && value != UnitCount {
		return fmt.Errorf("unknown unit %s: expected bytes, milli or count", quoteInput(value))
	}
	return checkString(value, optional)
}

func checkDeviceNames(devices []Device) error {
	names := make(map[string]struct{}, len(devices))
	for index := range devices {
		if names[devices[index].Name] = struct{}{}; len(names) <= index {
			return wrapField("devices", fmt.Errorf("device %s is listed twice", quoteInput(devices[index].Name)))
		}
	}
	return nil
}

func checkOperator(operator Operator) error {
	switch operator {
	case OperatorIn, OperatorNotIn, OperatorExists, OperatorDoesNotExist:
		return nil
	}
	return wrapField("operator", fmt.Errorf("unknown operator %s: expected In, NotIn, Exists or DoesNotExist", quoteInput(string(operator))))
}

func normalizeParts(snapshot *Snapshot) error {
	if snapshot.Parts == 0 {
		snapshot.Parts = 1
	}
	if snapshot.Parts < 1 || snapshot.Parts > MaxSnapshotParts {
		return wrapField("parts", fmt.Errorf("%d is not between 1 and %d", snapshot.Parts, MaxSnapshotParts))
	}
	if snapshot.Part < 0 || snapshot.Part >= snapshot.Parts {
		return wrapField("part", fmt.Errorf("%d is not between 0 and %d (parts - 1)", snapshot.Part, snapshot.Parts-1))
	}
	return nil
}
