//go:build !race

package bubble

const isRaceBuild = false
