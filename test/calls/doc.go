// Package calls times life-safety calls, and what a commander asks for, on real processes, behind the daily case's links.
package calls
