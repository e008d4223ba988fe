// Package outage checks, on real processes, that no outage changes an ID, a
// ruling or a photo, or keeps a report from counting. The tests act and observe
// only through the command line and the HTTP API.
//
// They build crest from this checkout, unless CREST_BINARY names another. The
// tests of a wrong clock need one from `crest-bench build`, and skip without it.
package outage
