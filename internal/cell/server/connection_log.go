package server

import (
	"log"
	"log/slog"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// connectionLog passes the messages of net/http to a logger. Anyone can cause a TLS handshake error, so it
// logs at most one message a second.
type connectionLog struct {
	logger  *slog.Logger
	limiter rate.Sometimes
}

func newConnectionLog(logger *slog.Logger) *log.Logger {
	return log.New(&connectionLog{logger: logger, limiter: rate.Sometimes{Interval: time.Second}}, "", 0)
}

func (l *connectionLog) Write(message []byte) (int, error) {
	l.limiter.Do(func() { l.logger.Warn("API connection failed", "error", strings.TrimSpace(string(message))) })
	return len(message), nil
}
