package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/cell/ingest"
)

const (
	// bodyPrefixBytes is how much of a bulk body is read before its turn. It is less than any such body has.
	bodyPrefixBytes = 2 << 10
	// uploadTimeout bounds the wait for a turn, from the arrival of a request.
	uploadTimeout = 2500 * time.Millisecond
	// slowUploadDelay is how long a body that is still arriving keeps its turn and its copies.
	slowUploadDelay = 100 * time.Millisecond
)

// bulkUpload is a request with at least minBulkBodyBytes. An overloaded node queues it before it reads it, and leaves it to
// an identical request that any node of the cell has open (journal/overload.md).
type bulkUpload struct {
	server   *Server
	writer   http.ResponseWriter
	request  *http.Request
	reserved *reservation
	prefix   []byte
	open     *ingest.OpenBody
	// body is nil until it is read.
	body    []byte
	receipt ingest.BodyReceipt
}

// commitBulkBody needs a request with a Content-Length.
func (s *Server) commitBulkBody(w http.ResponseWriter, r *http.Request, reserved *reservation) (reply api.Acknowledgement, err error) {
	u := &bulkUpload{server: s, writer: w, request: r, reserved: reserved, prefix: make([]byte, bodyPrefixBytes)}
	if _, err := io.ReadFull(newPacedReader(w, r), u.prefix); err != nil {
		return reply, describeReadError(err)
	}
	var tokenName string
	if token := getToken(r); token != nil {
		tokenName = token.Name
	}
	sender := fmt.Sprintln(tokenName, r.ContentLength, r.Header[api.HeaderLeaseHolder], r.Header[api.HeaderExpectedGrant], r.Header["Content-Type"], r.Header["Content-Encoding"])
	u.open = s.node.OpenBody(ingest.NewBodyKey(u.prefix, sender))
	var issued *ingest.BodyReceipt
	defer func() { u.open.Close(issued) }()
	reply, err = u.commitInTurn()
	if errors.Is(err, errYielded) {
		reply, err = u.waitForOriginal()
	}
	if err == nil {
		u.receipt.ActionCount = reply.Acknowledged
		issued = &u.receipt
	}
	return reply, err
}

// commitInTurn returns errYielded if the body has to wait, and seems to be a copy.
func (u *bulkUpload) commitInTurn() (reply api.Acknowledgement, err error) {
	s, r := u.server, u.request
	ctx, cancel := context.WithTimeout(r.Context(), uploadTimeout)
	defer cancel()
	queuedBytes := min(estimateBodyBytes(r, int(r.ContentLength)), maxQueuedBodyBytes)
	hasWaited := !s.uploads.tryAcquire(queuedBytes)
	if hasWaited && (u.open.YieldToOriginal() || !s.uploads.acquire(ctx, queuedBytes, u.open.GetFirstArrival())) {
		if u.open.YieldToOriginal() {
			return reply, errYielded
		}
		return reply, errEncodersBusy
	}
	release := sync.OnceFunc(func() { s.uploads.release(queuedBytes) })
	defer release()
	if hasWaited && u.open.YieldToOriginal() {
		return reply, errYielded
	}
	// The copies of a body that has waited go on waiting for it, unless it turns out to be slow.
	if !hasWaited {
		u.open.MarkArriving()
	}
	slowUploadTimer := time.AfterFunc(slowUploadDelay, func() {
		release()
		u.open.MarkArriving()
	})
	err = u.readBody()
	slowUploadTimer.Stop()
	if err != nil {
		return reply, err
	}
	u.open.MarkReceived()
	request, reply, err := s.encodeBody(r, u.body, u.reserved, u.open)
	release()
	if err != nil {
		return reply, err
	}
	return reply, s.commitActions(r, r.Header.Get(api.HeaderLeaseHolder), request)
}

func (u *bulkUpload) readBody() (err error) {
	u.body, err = u.reserved.readAll(io.MultiReader(bytes.NewReader(u.prefix), newPacedReader(u.writer, u.request)), u.request.ContentLength, 0)
	u.receipt.Digest = xxh3.Hash128(u.body)
	return err
}

// waitForOriginal acknowledges the body only if all of it equals one that is durable. A body that merely starts like its
// supposed original is refused, and parsed when it is sent again.
func (u *bulkUpload) waitForOriginal() (reply api.Acknowledgement, err error) {
	ctx, cancel := context.WithTimeout(u.request.Context(), commitTimeout)
	defer cancel()
	original, isAcknowledged := u.open.WaitForOriginal(ctx)
	if !isAcknowledged {
		return reply, newHTTPError(http.StatusTooManyRequests, "the node is overloaded, and an earlier copy of the request was not acknowledged")
	}
	if u.body == nil {
		hasher := xxh3.New()
		if _, err := io.Copy(hasher, io.MultiReader(bytes.NewReader(u.prefix), newPacedReader(u.writer, u.request))); err != nil {
			return reply, describeReadError(err)
		}
		u.receipt.Digest = hasher.Sum128()
	}
	if u.receipt.Digest != original.Digest {
		return reply, newHTTPError(http.StatusTooManyRequests, "the node is overloaded, and the request has waited for a different one with the same start")
	}
	return api.Acknowledgement{Acknowledged: original.ActionCount}, nil
}
