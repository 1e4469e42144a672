package config

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"

	"github.com/to-harbor/plimsoll/internal/base/strictyaml"
	"github.com/to-harbor/plimsoll/internal/base/textfile"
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
	if data, err = textfile.Decode(data); err != nil {
		return nil, err
	}
	converted, err := strictyaml.ConvertToJSON(data, reflect.TypeFor[Config](), strictyaml.Options{CheckValue: checkValue})
	if err := cmp.Or(err, checkCharacters(data), checkCharacters(converted)); err != nil {
		return nil, err
	}
	if converted == nil { // It would silently remove every receiver.
		return nil, errors.New("the configuration is empty: write {} for the defaults")
	}
	parsed := new(Config)
	if err := strictyaml.UnmarshalJSON(converted, parsed); err != nil {
		return nil, err
	}
	return parsed, parsed.Validate()
}

// checkCharacters refuses what JSON leaves unescaped and YAML rejects or reads as a line break. A configuration is sent
// and shared as JSON, and read as YAML again.
func checkCharacters(document []byte) error {
	for _, character := range string(document) {
		if 0x7f <= character && character <= 0x9f || character == 0xfffe || character == 0xffff {
			return fmt.Errorf("the configuration has the character %U: remove it", character)
		}
	}
	return nil
}
