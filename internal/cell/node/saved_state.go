package node

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/to-harbor/plimsoll/internal/cell/pipeline"
)

// savedState is the contents of stateFileName.
type savedState struct {
	Control pipeline.SavedControl `json:"control"`
	Logs    []pipeline.LogState   `json:"logs"`
}

// writeTo writes the JSON of s. It streams the snapshots of the state machines, which can have tens of megabytes:
// encoding/json would keep a buffer of that size for each core, for as long as the process encodes anything.
func (s *savedState) writeTo(output io.Writer) error {
	const controlStart = `{"control":{`
	rest := *s
	rest.Control.Machines = nil
	encoded, err := json.Marshal(&rest)
	if err != nil {
		return err
	}
	if _, err := io.WriteString(output, controlStart+`"machines":{`); err != nil {
		return err
	}
	separator := ""
	for _, name := range slices.Sorted(maps.Keys(s.Control.Machines)) {
		if err := writeSnapshot(output, separator, name, s.Control.Machines[name]); err != nil {
			return err
		}
		separator = ","
	}
	_, err = fmt.Fprintf(output, "},%s\n", bytes.TrimPrefix(encoded, []byte(controlStart)))
	return err
}

// writeSnapshot writes separator and one member of a JSON object.
func writeSnapshot(output io.Writer, separator, name string, snapshot []byte) error {
	key, err := json.Marshal(name)
	if err != nil {
		return err
	}
	if snapshot == nil {
		_, err := fmt.Fprintf(output, "%s%s:null", separator, key)
		return err
	}
	_, startErr := fmt.Fprintf(output, `%s%s:"`, separator, key)
	encoder := base64.NewEncoder(base64.StdEncoding, output)
	_, writeErr := encoder.Write(snapshot)
	closeErr := encoder.Close()
	_, endErr := io.WriteString(output, `"`)
	return errors.Join(startErr, writeErr, closeErr, endErr)
}
