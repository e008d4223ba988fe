// Package test holds tests of the built binary, with each node in its own process.
package test
