// Package rulings tests what commanders' rulings do to whole rankings, with the
// centralized computation and no processes.
package rulings
