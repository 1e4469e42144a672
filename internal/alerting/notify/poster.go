package notify

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/to-harbor/plimsoll/internal/config"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// overloadPause is the pause after a 429 without Retry-After.
	overloadPause = 5 * time.Second
	// maxPause bounds Retry-After, and is the pause after a 410. A receiver cannot switch paging off for good.
	maxPause = time.Hour
	// failureLogInterval keeps a dead endpoint from filling the log.
	failureLogInterval = 10 * time.Second
)

// errRefused is the error of a request whose reply is not 2xx.
var errRefused = errors.New("the endpoint answered")

// poster sends requests to one endpoint, and obeys its requests for a pause.
type poster struct {
	*Notifier
	endpoint config.Endpoint
	// pausedUntil and nextLogTime are monotonic times.
	pausedUntil time.Duration
	nextLogTime time.Duration
	failover    failover
}

func (p *poster) isPaused() bool { return p.Clock.Elapsed() < p.pausedUntil }

// send calls done on the loop. Reply.Err is then set unless the status code is 2xx.
func (p *poster) send(request Request, done func(Reply)) {
	request.Endpoint = p.endpoint
	request.Time = p.Cell.GetCellTime()
	startTime := p.Clock.Elapsed()
	p.Transport.Send(request, func(reply Reply) {
		p.Loop.Post(func() {
			if reply.Err == nil && reply.StatusCode/100 != 2 {
				reply.Err = fmt.Errorf("%w with status %d", errRefused, reply.StatusCode)
				p.pausedUntil = max(p.pausedUntil, p.Clock.Elapsed()+getRequestedPause(&reply, request.Time))
			}
			p.recordOutcome(reply.Err)
			// Some receivers accept posts but refuse the list that follows a restore.
			if request.Body != nil {
				p.failover.recordReply(startTime, p.Clock.Elapsed(), reply.Err)
			}
			done(reply)
			p.scheduleAdvance()
		})
	})
}

func (p *poster) recordOutcome(err error) {
	p.countRequest(p.endpoint.Key, err)
	if now := p.Clock.Elapsed(); err != nil && now >= p.nextLogTime {
		p.nextLogTime = now + failureLogInterval
		p.Logger.Warn("delivery failed and will be retried", "endpoint", p.endpoint.Key, "error", err, "pause", max(p.pausedUntil-now, 0).Round(time.Second))
	}
}

// getRequestedPause returns for how long a refusal asks for no further request.
func getRequestedPause(reply *Reply, now time.Time) time.Duration {
	retryAfter := reply.Header.Get("Retry-After")
	if seconds, err := strconv.ParseUint(retryAfter, 10, 32); err == nil {
		return min(time.Duration(seconds)*time.Second, maxPause)
	}
	if until, err := http.ParseTime(retryAfter); err == nil {
		return min(until.Sub(cmp.Or(reply.getDate(), now)), maxPause)
	}
	switch reply.StatusCode {
	case http.StatusGone:
		return maxPause
	case http.StatusTooManyRequests:
		return overloadPause
	}
	return 0
}

// getDate returns a time that the endpoint's clock has reached, or zero if the reply does not say.
func (r *Reply) getDate() time.Time {
	date, _ := http.ParseTime(r.Header.Get("Date"))
	return date
}

// retryTimer spaces the attempts of something that fails.
type retryTimer struct {
	// dueTime is a monotonic time.
	dueTime time.Duration
	delay   time.Duration
}

// schedule makes the next attempt due after interval, or after a growing delay if the last one failed.
func (r *retryTimer) schedule(now time.Duration, hasFailed bool, interval time.Duration) {
	if hasFailed {
		r.delay = min(max(2*r.delay, minRetryDelay), maxRetryDelay)
		r.dueTime = now + r.delay
	} else {
		*r = retryTimer{dueTime: now + interval}
	}
}
