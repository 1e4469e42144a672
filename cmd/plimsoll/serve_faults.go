//go:build faults

package main

import "github.com/to-harbor/plimsoll/test/faults/inject"

func init() { wrapPlatform = inject.WrapPlatform }
