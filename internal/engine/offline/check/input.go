package check

import (
	"errors"
	"io"
	"os"

	"github.com/to-harbor/plimsoll/internal/source/actionfile"
)

// openInput opens Paths[index]. A pipe is copied as it is read, and a second call opens the copy.
func (c *checker) openInput(index int) (input io.ReadCloser, err error) {
	if copyPath, isCopied := c.copyPaths[index]; isCopied {
		return os.Open(copyPath)
	}
	path := c.Paths[index]
	input = c.firstInput
	c.firstInput = nil
	if input == nil {
		input, err = actionfile.Open(path, c.Stdin)
	}
	if err != nil || isRegularFile(path) {
		return input, err
	}
	copyFile, err := os.CreateTemp(c.directory, "input-")
	if err != nil {
		return nil, errors.Join(err, input.Close())
	}
	c.copyPaths[index] = copyFile.Name()
	return copiedInput{io.TeeReader(input, copyFile), input, copyFile}, nil
}

func isRegularFile(path string) bool {
	info, err := os.Stat(path)
	return path != actionfile.StandardStream && err == nil && info.Mode().IsRegular()
}

type copiedInput struct {
	io.Reader
	input, copyFile io.Closer
}

func (c copiedInput) Close() error { return errors.Join(c.input.Close(), c.copyFile.Close()) }
