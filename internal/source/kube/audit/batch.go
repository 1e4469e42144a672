package audit

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	authenticationv1 "k8s.io/api/authentication/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	auditv1 "k8s.io/apiserver/pkg/apis/audit/v1"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/jsondepth"
)

// This file reads a batch one event at a time. A user chooses most of an event, such as its URL, and shares the batch with others.

const (
	// maxEventBytes holds the largest URL, headers and body of a request, although JSON can escape each byte to six.
	maxEventBytes = 32 << 20
	// maxListBytes bounds the rest of an EventList, in which each event counts as two bytes.
	maxListBytes = 1 << 20
	// eventDepth is that of an element of the items of an EventList.
	eventDepth = 3
)

// readBatch passes each event of an EventList to visit, and counts those that it cannot read. If body ends early, that counts as one.
func readBatch(body io.Reader, visit func(*auditv1.Event)) (droppedCount int, err error) {
	var scanner jsondepth.Scanner
	var list, event []byte
	for reader := bufio.NewReader(body); ; {
		next, err := reader.ReadByte()
		if errors.Is(err, io.EOF) && len(event) == 0 {
			return droppedCount, verifyList(list)
		} else if err != nil {
			return droppedCount + 1, fmt.Errorf("read an EventList: %w", err)
		}
		depth, isKept := scanner.ScanByte(next)
		if depth >= eventDepth {
			if isKept && len(event) <= maxEventBytes {
				event = append(event, next)
			}
			continue
		}
		if len(event) > 0 {
			var decoded auditv1.Event
			if len(event) <= maxEventBytes && json.Unmarshal(event, &decoded) == nil {
				visit(&decoded)
			} else {
				droppedCount++
			}
			list, event = append(list, '0'), event[:0]
		}
		if list = append(list, next); len(list) > maxListBytes {
			return droppedCount + 1, fmt.Errorf("an EventList is too large: it has over %d KiB besides its events", maxListBytes>>10)
		}
	}
}

func verifyList(encoded []byte) error {
	var list metav1.TypeMeta
	if err := json.Unmarshal(encoded, &list); err != nil {
		return fmt.Errorf("decode an EventList: %w", err)
	}
	if expected := auditv1.SchemeGroupVersion.WithKind("EventList"); list.GroupVersionKind() != expected {
		return fmt.Errorf("the body is a %.100q, but expected %q", list.GroupVersionKind(), expected)
	}
	return nil
}

// eventBatch is what the check of a batch needs.
type eventBatch struct {
	// writes has the result of reduceWrite for each event for which isWrite holds.
	writes                   []*auditv1.Event
	eventCount, expiredCount int
}

func (r *Receiver) addEvent(batch *eventBatch, event *auditv1.Event) {
	batch.eventCount++
	if isExpired(event) {
		batch.expiredCount++
	} else if isWrite(event) {
		for _, uid := range listDeletedUIDs(event) {
			r.deletions.addHalf(uid, api.AuditedVersion{User: formatUser(event)})
		}
		batch.writes = append(batch.writes, reduceWrite(event))
	}
}

// reduceWrite returns what findForeignWrite reads of event, without the excess of the texts that its user chose.
func reduceWrite(event *auditv1.Event) *auditv1.Event {
	reduceUser := func(user *authenticationv1.UserInfo) authenticationv1.UserInfo {
		return authenticationv1.UserInfo{Username: user.Username, Groups: user.Groups}
	}
	target := event.ObjectRef
	reduced := &auditv1.Event{
		AuditID: types.UID(truncateText(string(event.AuditID))), StageTimestamp: event.StageTimestamp, Verb: event.Verb, User: reduceUser(&event.User),
		Stage: event.Stage, ResponseStatus: &metav1.Status{Code: event.ResponseStatus.Code},
		ObjectRef: &auditv1.ObjectReference{
			Namespace: target.Namespace, APIGroup: target.APIGroup, Resource: target.Resource, Subresource: truncateText(target.Subresource), Name: truncateText(target.Name),
		},
	}
	if event.ImpersonatedUser != nil {
		reduced.ImpersonatedUser = new(reduceUser(event.ImpersonatedUser))
	}
	return reduced
}
