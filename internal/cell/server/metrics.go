package server

import (
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

func (s *Server) registerMetrics() {
	factory := promauto.With(s.options.Registry)
	s.requestCounter = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "plimsoll_http_requests_total",
		Help: "Completed API requests, by route and status code.",
	}, []string{"route", "code"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "plimsoll_http_buffered_bytes",
		Help: "Size of the bodies and decoded actions of open requests.",
	}, func() float64 { return float64(s.bodyBudget.usedBytes.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "plimsoll_feed_followers",
		Help: "Open requests that follow the alert feed.",
	}, func() float64 { return float64(s.followerCount.Load()) })
}

func (s *Server) countRequest(route route, code int) {
	s.requestCounter.WithLabelValues(route.pattern, strconv.Itoa(code)).Inc()
}

func (s *Server) getMetrics(w http.ResponseWriter, r *http.Request) error {
	promhttp.HandlerFor(s.options.Registry, promhttp.HandlerOpts{}).ServeHTTP(w, r)
	return nil
}
