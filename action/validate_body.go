package action

import (
	"errors"
	"fmt"
)

// This file has the checks that concern several fields of a message, or the values of an enumeration.

var errNothingToContinue = errors.New("is continued, but does not follow a put_pool of the same name in a snapshot or transaction")

func checkNamespace(namespace *PutNamespace) error {
	if namespace.Adoptable && (namespace.System || namespace.Tenant != "") {
		return wrapField("adoptable", errors.New("cannot be set together with tenant or system"))
	}
	return nil
}

func checkNode(node *PutNode) error {
	for index, resource := range node.Retained {
		if _, isListed := node.Capacity.Get(resource); isListed {
			return wrapField("retained", wrapIndex(index, fmt.Errorf("%s is also in capacity", quoteInput(resource))))
		}
	}
	return nil
}

func checkPool(pool *PutPool) error {
	if pool.Incomplete && (len(pool.Counters) > 0 || len(pool.Devices) > 0 || pool.Continued || pool.Partial) {
		return wrapField("incomplete", errors.New("cannot be set together with counters, devices, continued or partial"))
	}
	if len(pool.DroppedCounters)+len(pool.DroppedDevices) > 0 && !pool.Partial && !pool.Continued {
		return wrapField("partial", errors.New("must be set together with dropped_counters or dropped_devices"))
	}
	return checkDeviceNames(pool)
}

func checkIngress(bind *Bind) error {
	if bind.Ingress != "" && bind.Ingress != IngressOpen && bind.Ingress != IngressClosed {
		return wrapField("ingress", fmt.Errorf("unknown value %s: expected open or closed", quoteInput(string(bind.Ingress))))
	}
	return nil
}

func checkDeviceNames(pool *PutPool) error {
	devices := pool.Devices
	names := make(map[string]struct{}, len(devices))
	for index := range devices {
		names[devices[index].Name] = struct{}{}
		if len(names) <= index {
			return wrapField("devices", fmt.Errorf("device %s is listed twice", quoteInput(devices[index].Name)))
		}
	}
	return nil
}

func checkOperator(expression *Expression) error {
	operator := expression.Operator
	switch operator {
	case OperatorIn, OperatorNotIn, OperatorExists, OperatorDoesNotExist:
		return nil
	}
	return wrapField("operator", fmt.Errorf("unknown operator %s: expected In, NotIn, Exists or DoesNotExist", quoteInput(string(operator))))
}

func checkSnapshot(snapshot *Snapshot) error {
	if err := normalizeParts(snapshot.Part, &snapshot.Parts); err != nil {
		return err
	}
	for index, body := range snapshot.Objects {
		if pool, isPool := body.(*PutPool); isPool && pool.Partial {
			return wrapField("objects", wrapIndex(index, wrapField("put_pool", errors.New("a snapshot states whole pools, so partial cannot be set"))))
		}
	}
	return checkContinuations("objects", snapshot.Objects, snapshot.Part)
}

func checkTransaction(transaction *Transaction) error {
	if err := normalizeParts(transaction.Part, &transaction.Parts); err != nil {
		return err
	}
	return checkContinuations("changes", transaction.Changes, transaction.Part)
}

func normalizeParts(part int, parts *int) error {
	if *parts == 0 {
		*parts = 1
	}
	if *parts < 1 || *parts > MaxSnapshotParts {
		return wrapField("parts", fmt.Errorf("%d is not between 1 and %d", *parts, MaxSnapshotParts))
	}
	if part < 0 || part >= *parts {
		return wrapField("part", fmt.Errorf("%d is not between 0 and %d (parts - 1)", part, *parts-1))
	}
	return nil
}

// checkContinuations checks each continued pool of one part. The first body of a later part follows one that is not here.
func checkContinuations(fieldName string, bodies []Body, part int) error {
	for index, body := range bodies {
		if pool, isPool := body.(*PutPool); !isPool || !pool.Continued || index == 0 && part > 0 {
			continue
		}
		if index == 0 || !IsContinuation(bodies[index-1], body) {
			return wrapField(fieldName, wrapIndex(index, wrapField("put_pool", errNothingToContinue)))
		}
	}
	return nil
}
