//go:build !linux

package clock

// Local returns the machine's clock. Here each process is its own boot.
func Local() Machine { return Process() }
