//go:build !linux

package durable

// Birth returns "", since here nothing tells a file from a copy of it.
func Birth(string) string { return "" }

func subvolume(string) string { return "" }
