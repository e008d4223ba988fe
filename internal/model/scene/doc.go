// Package scene sorts life-safety calls into rows, one for each household, and groups the rows into scenes, one for each place. It does no I/O and reads no clock.
//
// Rows are a function of two sets, messages and decisions, so any order of arrival gives the same rows,
// and two nodes' sets merge by their union. Two rules outrank all others: every word from a person
// in danger is in a row, and no row mixes two households. In doubt, a message gets a row of its own.
//
// [Rows] computes everything from sets that fit in memory. A caller that keeps them on disk takes the same steps:
//
//  1. Keep one reading of each message, by [Message.With], and note on it each decision that names it, by [Marks].
//  2. Give one sender's messages to [Sort]. It says which of them stand, and returns that sender's part of each row.
//  3. Where parts have the same Sign, find the one that leads, by [Part.CompareAsLead], and let the others [Part.Follow] it.
//  4. Add up the parts that have the same Row, with [Row.Add], and call [Row.Show].
//
// A new message or decision changes only the parts of the senders that it names. [Row.Add] also takes a part
// away, so one more caller in a crowd costs no work for the others.
//
// A [Set] groups the rows that are not closed. It knows each only as a [Member], and changes none.
package scene
