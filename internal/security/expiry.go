package security

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	expiryWarningPeriod   = 30 * 24 * time.Hour
	expiryWarningInterval = time.Hour
)

// findExpiry returns the time from which peers refuse the node: when a certificate of chain expires, or the last
// authority in authoritiesPEM that issued one of them does.
func findExpiry(chain [][]byte, authoritiesPEM []byte) (time.Time, error) {
	var expiry time.Time
	var topmost *x509.Certificate
	for _, encoded := range chain {
		var err error
		if topmost, err = x509.ParseCertificate(encoded); err != nil {
			return time.Time{}, err
		}
		if expiry.IsZero() || topmost.NotAfter.Before(expiry) {
			expiry = topmost.NotAfter
		}
	}
	var issuerExpiry time.Time
	for block, rest := pem.Decode(authoritiesPEM); block != nil; block, rest = pem.Decode(rest) {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err == nil && topmost.CheckSignatureFrom(authority) == nil && authority.NotAfter.After(issuerExpiry) {
			issuerExpiry = authority.NotAfter
		}
	}
	if !issuerExpiry.IsZero() && issuerExpiry.Before(expiry) {
		return issuerExpiry, nil
	}
	return expiry, nil
}

// NewExpiryMetric returns the gauge of the time at which the current certificate stops being valid.
func (i *NodeIdentity) NewExpiryMetric() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "plimsoll_certificate_expiry_timestamp_seconds",
		Help: "Time at which the node's certificate or its authority expires.",
	}, func() float64 { return float64(i.value.Load().expiry.Unix()) })
}

// WarnOfExpiry logs a warning every hour from 30 days before the expiry, until ctx ends. Open peer connections outlast
// a certificate, so nothing else shows its expiry before a restart loses the quorum.
func (i *NodeIdentity) WarnOfExpiry(ctx context.Context, logger *slog.Logger) {
	for {
		if expiry := i.value.Load().expiry; time.Until(expiry) < expiryWarningPeriod {
			logger.Warn("renew the node's certificate or its authority: peers and clients refuse new connections after the expiry", "expiry", expiry)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(expiryWarningInterval):
		}
	}
}
