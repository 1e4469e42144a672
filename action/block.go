package action

// The block format is described in docs/formats/action-block.md.

const (
	blockFormatVersion = 1
	// maxBlockFieldBytes bounds the decompressed field stream of a block.
	maxBlockFieldBytes = 1 << 30
)

// A string is stored as one code: empty, a UUID, or a number whose low bit tells a literal from a reference.
const (
	codeEmpty = iota
	codeUUID
	codeFirstNumbered
)

// predefinedStrings are the first entries of every block's string table.
var predefinedStrings = []string{
	"cpu", "memory", "pods", "ephemeral-storage", "nvidia.com/gpu", UnitBytes, UnitMilli, UnitCount,
	"kube-scheduler", "kube-controller-manager", "kubelet", "kubernetes.io/metadata.name", "plimsoll.io/tenant",
}

const (
	uuidBytes     = 16
	uuidTextBytes = 36
	hexDigits     = "0123456789abcdef"
	invalidDigit  = 0xff
)

// uuidDigitOffsets holds the offset of each byte's two digits in the text of a UUID.
var uuidDigitOffsets = [uuidBytes]uint8{0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34}

var hexDigitValues = func() (values [256]byte) {
	for index := range values {
		values[index] = invalidDigit
	}
	for value, digit := range hexDigits {
		values[digit] = byte(value)
	}
	return values
}()

// packUUID converts text to bytes if it is a lowercase hyphenated UUID, the only form that unpackUUID restores.
func packUUID(text string) (packed [uuidBytes]byte, isUUID bool) {
	if len(text) != uuidTextBytes || text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' {
		return packed, false
	}
	var union byte
	for index, offset := range uuidDigitOffsets {
		high, low := hexDigitValues[text[offset]], hexDigitValues[text[offset+1]]
		packed[index] = high<<4 | low
		union |= high | low
	}
	return packed, union != invalidDigit
}

func unpackUUID(text *[uuidTextBytes]byte, packed *[uuidBytes]byte) {
	text[8], text[13], text[18], text[23] = '-', '-', '-', '-'
	for index, offset := range uuidDigitOffsets {
		text[offset], text[offset+1] = hexDigits[packed[index]>>4], hexDigits[packed[index]&15]
	}
}
