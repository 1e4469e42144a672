package config

import (
	"cmp"
	"errors"
	"net/url"
	"path"
	"time"

	"k8s.io/apimachinery/pkg/util/validation/field"
)

const (
	// defaultArchiveRetention covers any 13 consecutive months.
	defaultArchiveRetention = 397 * 24 * time.Hour
	minArchiveRetention     = 24 * time.Hour
)

// Archive says where a cell keeps its checkpoints and logs. It is off without a URL.
type Archive struct {
	URL       string   `json:"url,omitempty"`
	Retention Duration `json:"retention,omitempty"`
	// CheckpointInterval bounds the log that a restore replays.
	CheckpointInterval Duration `json:"checkpoint_interval,omitempty"`
}

// GetRetention returns Retention or its default.
func (a Archive) GetRetention() time.Duration {
	return cmp.Or(time.Duration(a.Retention), defaultArchiveRetention)
}

// GetCheckpointInterval returns CheckpointInterval or its default.
func (a Archive) GetCheckpointInterval() time.Duration {
	return cmp.Or(time.Duration(a.CheckpointInterval), time.Hour)
}

// ParseArchiveURL gives an absolute path the scheme file. It keeps address out of its errors, because that can hold credentials.
func ParseArchiveURL(address string) (*url.URL, error) {
	if path.IsAbs(address) {
		return &url.URL{Scheme: "file", Path: address}, nil
	}
	parsed, err := url.Parse(address)
	switch {
	case err != nil:
	case parsed.User != nil:
		return nil, errors.New("the archive's URL must have no credentials: put them in the environment of each node")
	case parsed.Fragment != "":
	case parsed.Scheme == "file" && parsed.Host == "" && path.IsAbs(parsed.Path) && parsed.RawQuery == "":
		return parsed, nil
	case (parsed.Scheme == "s3" || parsed.Scheme == "gs" || parsed.Scheme == "azblob") && parsed.Host != "":
		return parsed, nil
	}
	return nil, errors.New("the archive's URL must be s3://BUCKET/PATH, gs://BUCKET/PATH, azblob://CONTAINER/PATH, file:///PATH or an absolute path")
}

func (v *validator) checkArchive(parent *field.Path, archive Archive) {
	if archive == (Archive{}) {
		return
	}
	if _, err := ParseArchiveURL(archive.URL); err != nil {
		v.requireThat(parent.Child("url"), false, err.Error())
	}
	v.requireThat(parent.Child("retention"), archive.GetRetention() >= minArchiveRetention, "must be at least 1d")
	v.requireThat(parent.Child("checkpoint_interval"), archive.GetCheckpointInterval() >= time.Second, "must be at least 1s")
}
