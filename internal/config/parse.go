package config

import (
	"errors"
	"fmt"
	"io"
	"os"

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

func unmarshalStrict(data []byte, target any) error {
	strictErrors, err := strictjson.UnmarshalStrict(data, target)
	return errors.Join(append(strictErrors, err)...)
}
