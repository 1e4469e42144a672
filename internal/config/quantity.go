package config

import (
	"encoding/json"
	"fmt"
	"strings"

	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/to-harbor/plimsoll/internal/base/strictyaml"
)

// maxQuantityBytes bounds the time that resource.ParseQuantity takes.
const maxQuantityBytes = 64

// parseQuantity reads a non-negative Kubernetes quantity from a JSON number or string.
func parseQuantity(data []byte) (resource.Quantity, error) {
	text := strings.Trim(string(data), `"`)
	// ParseQuantity takes unbounded time on a large decimal exponent. A value from 10^18 on can be re-encoded with an E.
	if len(text) <= maxQuantityBytes && !strings.ContainsAny(text, "eE") {
		if parsed, err := resource.ParseQuantity(text); err == nil && parsed.Sign() >= 0 && parsed.CmpInt64(1e18) < 0 {
			return parsed, nil
		}
	}
	return resource.Quantity{}, fmt.Errorf("%.64q is not a non-negative quantity below 10^18, such as 4000 or 80Gi", text)
}

// Quantity is a whole number that may be written as a Kubernetes quantity, such as 80Gi.
type Quantity int64

// UnmarshalJSON implements json.Unmarshaler.
func (q *Quantity) UnmarshalJSON(data []byte) error {
	parsed, err := parseQuantity(data)
	if err != nil {
		return err
	}
	if parsed.CmpInt64(parsed.Value()) != 0 {
		return fmt.Errorf("%s is not a whole number", data)
	}
	*q = Quantity(parsed.Value())
	return nil
}

// UnmarshalJSON reads the limit with parseQuantity. An absent limit becomes -1, which Validate refuses.
func (p *PinnedLimit) UnmarshalJSON(data []byte) error {
	type plainFields PinnedLimit
	var decoded struct {
		plainFields
		Limit json.RawMessage `json:"limit"`
	}
	err := strictyaml.UnmarshalJSON(data, &decoded)
	*p = PinnedLimit(decoded.plainFields)
	p.Limit.Set(-1)
	if err == nil && decoded.Limit != nil {
		p.Limit, err = parseQuantity(decoded.Limit)
	}
	if err != nil {
		return fmt.Errorf("pinned_limits: %w", err)
	}
	return nil
}
