package mapping

import (
	"strconv"

	"github.com/to-harbor/plimsoll/action"
	"github.com/to-harbor/plimsoll/internal/base/feature"
)

// uploadDigest identifies the parts of one action by their content, so that any agent repeats them with the same upload.
type uploadDigest struct {
	digest    uint64
	partCount int
}

func (u *uploadDigest) addPart(bodies []action.Body) {
	part := action.Action{Version: int64(u.digest), Body: &action.Snapshot{Objects: bodies}}
	u.digest = part.Digest()
	u.partCount++
}

// formatUpload returns "" for a single part, which cannot mix with another.
func (u *uploadDigest) formatUpload(version feature.Version) string {
	if u.partCount < 2 || !version.Has(feature.UploadIDs) {
		return ""
	}
	return strconv.FormatUint(u.digest, 16)
}
