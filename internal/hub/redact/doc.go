// Package redact takes out of people's words and positions what would lead to
// one person or one house. A number is hidden unless its neighbours show it to
// be harmless, since no list of patterns covers every way to write an address.
//
// Redaction removes senders, answers, and incidents' notes and tickets, in every format. It takes a contact's words out of the
// text, rounds positions to about a kilometre, and hides numbers that may be private: "Alone at [no.] Example Lane, call
// [phone]".
//
// A title keeps a name only if the name is in the gazetteer, is an address, or is plainly an institution (names.go). "Tom Bridge"
// could be a person, so an unlisted Pelican Bridge is hidden too. A commander's own title is replaced if it has any word but
// those names, kinds of event, numbers and everyday words in lower case.
//
// In a text, redaction hides capitalized full names, and any word that crest does not know unless it is plainly part of a place:
// "[name] is trapped on Varga Lane". So typos and rare words go too. The whole text goes if its sender has taken it back, has
// replaced it, or is muted.
package redact
