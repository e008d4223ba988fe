// Package calls times life-safety calls on real processes, behind the daily case's links.
package calls
