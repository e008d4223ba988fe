//go:build !linux

package witness

// birthOf returns "", since here nothing tells a file from a copy of it.
func birthOf(string) string { return "" }
