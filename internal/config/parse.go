package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"go.yaml.in/yaml/v3"
	strictjson "sigs.k8s.io/json"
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
	if data, err = convertToJSON(data); err != nil {
		return nil, err
	}
	parsed := new(Config)
	if err := unmarshalStrict(data, parsed); err != nil {
		return nil, err
	}
	return parsed, parsed.Validate()
}

// convertToJSON reads YAML 1.2, in which off and no are strings. It refuses a file whose later documents would be
// ignored, and an empty one, which would silently remove every receiver.
func convertToJSON(data []byte) ([]byte, error) {
	var documents []any
	for decoder := yaml.NewDecoder(bytes.NewReader(data)); ; {
		var document any
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		} else if document != nil {
			documents = append(documents, document)
		}
	}
	switch len(documents) {
	case 0:
		return nil, errors.New("the configuration is empty: write {} for the defaults")
	case 1:
		return json.Marshal(documents[0])
	default:
		return nil, errors.New("the configuration has more than one YAML document")
	}
}

func unmarshalStrict(data []byte, target any) error {
	strictErrors, err := strictjson.UnmarshalStrict(data, target)
	return errors.Join(append(strictErrors, err)...)
}
