package action

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// ErrTooLarge is in the chain of an error about input over MaxLineBytes.
var ErrTooLarge = fmt.Errorf("the action is larger than the limit of %d MiB", MaxLineBytes>>20)

var (
	errMissing = errors.New("is missing")
	errNoBody  = errors.New("there is no body: expected one of " + strings.Join(kindNames[1:], ", "))
)

// LineError locates an invalid action.
type LineError struct {
	// Line counts from 1. In the binary encoding it is the position of the action.
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

func (e *LineError) Unwrap() error { return e.Err }

// fieldError locates a cause inside an action.
type fieldError struct {
	path  string
	cause error
}

func (e *fieldError) Error() string {
	return strings.TrimPrefix(e.path, ".") + ": " + e.cause.Error()
}

func (e *fieldError) Unwrap() error { return e.cause }

func prependPath(step string, err error) error {
	if located, isLocated := errors.AsType[*fieldError](err); isLocated {
		return &fieldError{step + located.path, located.cause}
	}
	return &fieldError{step, err}
}

func wrapField(name string, err error) error { return prependPath("."+name, err) }

func wrapIndex(index int, err error) error { return prependPath("["+strconv.Itoa(index)+"]", err) }

func wrapKey(key string, err error) error { return prependPath("["+quoteInput(key)+"]", err) }

// quoteInput quotes user input for an error message, truncating long input.
func quoteInput(input string) string {
	const maxQuotedBytes = 80
	if len(input) > maxQuotedBytes {
		return strconv.Quote(input[:maxQuotedBytes]) + "..."
	}
	return strconv.Quote(input)
}
