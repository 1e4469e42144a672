package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	// With encoding/json, a follower falls behind in a storm (journal/alert-storms.md).
	"github.com/segmentio/encoding/json"

	"github.com/to-harbor/plimsoll/api"
	"github.com/to-harbor/plimsoll/internal/alertcodec"
)

// lineDecoder decodes the lines of a feed.
type lineDecoder struct{ alerts alertcodec.LineReader }

// decodeLine decodes line into the zero value at item.
func (d *lineDecoder) decodeLine(line []byte, item any) error {
	alert, _ := item.(*api.Alert)
	if followed, isFeedLine := item.(*feedLine); isFeedLine {
		alert = &followed.Alert
	}
	if alert != nil && d.alerts.DecodeLine(line, alert) {
		return nil
	}
	return json.Unmarshal(line, item)
}

// scanAlertLines is scanLines for the alerts of the home cell.
func scanAlertLines(ctx context.Context, c *Client, r *request, visit func(api.Alert) error) error {
	body, err := c.executeAtOwner(ctx, "", r)
	if err != nil {
		return err
	}
	defer body.Close()
	var decoder lineDecoder
	for reader, isLast := bufio.NewReaderSize(&timedReader{body, queryTimeout}, feedBufferBytes), false; !isLast; {
		line, err := reader.ReadBytes('\n')
		if isLast = errors.Is(err, io.EOF); len(bytes.TrimSpace(line)) == 0 && (err == nil || isLast) {
			continue
		}
		var alert api.Alert
		if err == nil || isLast {
			err = decoder.decodeLine(line, &alert)
		}
		if err != nil {
			return fmt.Errorf("read the reply of %s: %w", body.node.url, err)
		}
		if err := visit(alert); err != nil {
			return err
		}
	}
	return nil
}
