package cellmap

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"

	"sigs.k8s.io/yaml"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/base/strictyaml"
)

// ReadFile reads and validates the YAML or JSON cell map at path.
func ReadFile(path string) (api.CellMap, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return api.CellMap{}, err
	}
	// Moves are replicated state, so the file cannot set them.
	var file struct {
		Cells []api.Cell `json:"cells"`
	}
	if err = strictyaml.Unmarshal(content, &file, strictyaml.Options{NullableKeys: []string{"clusters"}}); err == nil {
		err = ValidateCells(file.Cells)
	}
	if err == nil && slices.ContainsFunc(file.Cells, func(cell api.Cell) bool { return cell.State != api.CellActive }) {
		err = errors.New("a cell has a state, which only 'plimsoll cells drain' sets")
	}
	if err != nil {
		return api.CellMap{}, fmt.Errorf("cell map %s: %w", path, err)
	}
	return api.CellMap{Cells: file.Cells}, nil
}

// WriteFile writes cells in the format that ReadFile reads.
func WriteFile(path string, cells []api.Cell) error {
	content, err := yaml.Marshal(api.CellMap{Cells: cells})
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o644)
}

// ValidateCells checks that cells can be those of a cell map.
func ValidateCells(cells []api.Cell) error {
	if len(cells) == 0 {
		return errors.New("cells is empty")
	}
	isListed := map[string]bool{}
	for i, cell := range cells {
		uniqueKeys, err := validateCell(cell)
		if err != nil {
			return fmt.Errorf("cells[%d]: %w", i, err)
		}
		for _, key := range uniqueKeys {
			if isListed[key] {
				return fmt.Errorf("cells[%d]: %s is listed twice", i, key)
			}
			isListed[key] = true
		}
	}
	return nil
}

// validateCell returns the items of cell that must be unique in the whole map.
func validateCell(cell api.Cell) ([]string, error) {
	if err := ValidateName(cell.Name); err != nil {
		return nil, err
	}
	if len(cell.Servers) == 0 {
		return nil, errors.New("servers is empty")
	}
	uniqueKeys := []string{"cell " + cell.Name}
	for i, server := range cell.Servers {
		parsed, err := url.Parse(server)
		if err != nil || parsed.Host == "" || parsed.User != nil || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("servers[%d] must be http://HOST:PORT or https://HOST:PORT", i)
		}
		if cell.State != api.CellRemoved {
			uniqueKeys = append(uniqueKeys, "server "+server)
		}
	}
	for _, pattern := range cell.Clusters {
		if err := ValidatePattern(pattern); err != nil {
			return nil, err
		}
		uniqueKeys = append(uniqueKeys, "cluster "+pattern)
	}
	return uniqueKeys, nil
}
