package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	yamlstream "go.yaml.in/yaml/v2"
	"k8s.io/apimachinery/pkg/api/resource"
	strictjson "sigs.k8s.io/json"
	"sigs.k8s.io/yaml"
)

// MaxBytes is the size limit of a configuration file.
const MaxBytes = 1 << 20

// ReadFile reads and validates the configuration at path.
func ReadFile(path string) (*Config, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	parsed, err := Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

// Read reads and validates a configuration in YAML or JSON. An unknown or repeated field is an error.
func Read(input io.Reader) (*Config, error) {
	data, err := io.ReadAll(io.LimitReader(input, MaxBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > MaxBytes {
		return nil, fmt.Errorf("the configuration is larger than the limit of %d MiB", MaxBytes>>20)
	}
	if err := checkSingleDocument(data); err != nil {
		return nil, err
	}
	if data, err = yaml.YAMLToJSONStrict(data); err != nil {
		return nil, err
	}
	parsed := new(Config)
	if err := unmarshalStrict(data, parsed); err != nil {
		return nil, err
	}
	return parsed, parsed.Validate()
}

// checkSingleDocument refuses a file whose later documents would be ignored, and an empty one, which would
// silently remove every receiver.
func checkSingleDocument(data []byte) error {
	decoder := yamlstream.NewDecoder(bytes.NewReader(data))
	for index := 0; ; index++ {
		var document any
		switch err := decoder.Decode(&document); {
		case err != nil && !errors.Is(err, io.EOF):
			return err
		case index == 0 && document == nil:
			return errors.New("the configuration is empty: write {} for the defaults")
		case index > 0 && document != nil:
			return errors.New("the configuration has more than one YAML document")
		case err != nil:
			return nil
		}
	}
}

// Quantity is a whole number that may be written as a Kubernetes quantity, such as 80Gi.
type Quantity int64

// UnmarshalJSON implements json.Unmarshaler.
func (q *Quantity) UnmarshalJSON(data []byte) error {
	text := strings.Trim(string(data), `"`)
	// ParseQuantity takes unbounded time on a large decimal exponent.
	if !strings.ContainsAny(text, "eE") {
		parsed, err := resource.ParseQuantity(text)
		if err == nil && parsed.Sign() >= 0 && parsed.CmpInt64(parsed.Value()) == 0 {
			*q = Quantity(parsed.Value())
			return nil
		}
	}
	return fmt.Errorf("%q is not a whole, non-negative quantity such as 4000 or 80Gi", text)
}

func unmarshalStrict(data []byte, target any) error {
	strictErrors, err := strictjson.UnmarshalStrict(data, target)
	return errors.Join(append(strictErrors, err)...)
}

// UnmarshalJSON reads the limit as a Quantity. An absent limit becomes -1, which Validate refuses.
func (p *PinnedLimit) UnmarshalJSON(data []byte) error {
	type plainFields PinnedLimit
	decoded := struct {
		plainFields
		Limit Quantity `json:"limit"`
	}{Limit: -1}
	if err := unmarshalStrict(data, &decoded); err != nil {
		return fmt.Errorf("pinned_limits: %w", err)
	}
	*p = PinnedLimit(decoded.plainFields)
	p.Limit = int64(decoded.Limit)
	return nil
}

// UnmarshalJSON also accepts false, which is how YAML 1.1 reads an unquoted off.
func (m *Mode) UnmarshalJSON(data []byte) error {
	if string(data) == "false" {
		*m = ModeOff
		return nil
	}
	return unmarshalStrict(data, (*string)(m))
}
